package client

import (
	"testing"

	"hushmarket.example/hush/client/internal/schema"
	"hushmarket.example/hush/internal/testutil"
)

func TestContactCannotHideAnotherMembersPost(t *testing.T) {
	s, reader, contact, contactID := newContactPair(t)
	author := s.addMember("Author")
	for author.env.Profile.MemberKey[0] != schema.TypeResendAnswer {
		s.members = s.members[:2]
		author = s.addMember("Author")
	}
	id := s.createGroup(author, reader, contact)
	author.isOffline = true
	author.sendText(id, "post")
	testutil.PanicOnError(contact.updateContact(contactID, func(conversation *schema.Conversation) error {
		contact.outbox.EnqueueEnvelope(conversation, schema.Route{Kind: schema.RouteContact, Key: conversation.Contact.SendingKey},
			author.outbox.Entries[0].Fragments[0].Fragment.Data, nil)
		return nil
	}))
	s.runUntilIdle()
	author.isOffline = false
	s.runUntilIdle()
	s.expectTexts(reader, id, "post")
}

func TestHeldPostIsShownAfterANewJoin(t *testing.T) {
	s, id := newGroupWithAdmins(t, 1, "Admin", "Author")
	admin, author := s.members[0], s.members[1]
	author.isOffline = true
	held := author.sendText(id, "held")
	author = s.restoreItems(author.takeBackup())
	s.runUntilIdle()
	testutil.PanicOnError(author.LeaveGroup(id))
	s.runUntilIdle()
	s.joinGroup(id, admin, author)
	retried := testutil.RequireValue(author.RetryMessage(held.ID))
	s.runUntilIdle()
	expectEqual(t, "state", author.getState(retried), MessageDelivered)
	s.expectTexts(admin, id, "held")
	s.expectTexts(author, id, "held")
}

func TestHeldPostThatTheGroupRefusedIsNotDelivered(t *testing.T) {
	s, id := newGroupWithAdmins(t, 1, "Admin", "Author")
	admin, author := s.members[0], s.members[1]
	author.isOffline = true
	testutil.PanicOnError(admin.SetAnnouncementOnly(id, true))
	s.runUntilIdle()
	post := author.sendText(id, "too late")
	backup := author.takeBackup()
	author.isOffline = false
	s.runUntilIdle()
	expectEqual(t, "state", author.getState(post), MessageFailed)
	author.isOffline = true
	restored := s.restoreItems(backup)
	s.runUntilIdle()
	s.expectTexts(admin, id)
	expectEqual(t, "state after the restore", restored.getState(post), MessageHeld)
}
