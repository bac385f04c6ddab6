package client

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"hushmarket.example/hush/client/internal/schema"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/testutil"
)

func TestRejoinedMemberIsToldWhichPostsMayBeOutdated(t *testing.T) {
	t.Parallel()
	for _, isRemoved := range []bool{false, true} {
		s, alice, bob, carol, poll := newPollGroup(t)
		id := poll.ConversationID
		post := s.sendDelivered(alice, id, "meet at 5")
		expectEqual(t, "LacksActions of a member", carol.getMessage(post).LacksActions, false)
		if isRemoved {
			testutil.PanicOnError(alice.RemoveGroupMember(id, carol.GetProfile().Member))
		} else {
			testutil.PanicOnError(carol.LeaveGroup(id))
		}
		s.runOnly(s.members...)
		alice.editText(post, "meet at 7")
		bob.castVote(poll, 2)
		s.joinGroup(id, alice, carol)
		later := s.sendDelivered(alice, id, "later")
		s.restartMember(carol)
		expectEqual(t, "LacksActions of the edited post", carol.getMessage(post).LacksActions, true)
		expectEqual(t, "LacksResponses of the poll", carol.getMessage(poll).LacksResponses, true)
		expectEqual(t, "LacksActions of a later post", carol.getMessage(later).LacksActions, false)
		expectEqual(t, "LacksActions of a member who stayed", bob.getMessage(post).LacksActions, false)
	}
}

func TestMessageWhoseActionsHaveExpiredIsMarked(t *testing.T) {
	runInChatAndGroup(t, func(t *testing.T, s *simulation, alice, bob *member, id string) {
		text := s.sendDelivered(alice, id, "meet at 5")
		alice.editText(text, "meet at 7")
		s.runOnly(alice)
		s.skipDaysWithExpiry(33)
		s.runOnly(alice, bob)
		later := s.sendDelivered(alice, id, "later")
		expectEqual(t, "LacksActions of the edited text", bob.getMessage(text).LacksActions, true)
		expectEqual(t, "LacksActions of a later text", bob.getMessage(later).LacksActions, false)
	})
}

func TestLateWelcomerRepeatsItsResponses(t *testing.T) {
	t.Parallel()
	s, id := newGroupWithAdmins(t, 2, "First", "Second", "Voter")
	first, second, voter, newcomer := s.members[0], s.members[1], s.members[2], s.addMember("Newcomer")
	s.requestToJoin(id, first, newcomer)
	testutil.RequireValue(first.AcceptRequest(s.getOnlyRequest(first).ID, ""))
	s.runUntil(func() bool { return second.findConversation(id).MemberCount == 4 })
	s.runOnly(second, voter)
	poll := voter.createPoll(id)
	s.runOnly(second, voter)
	second.castVote(poll, 1)
	second.sendReaction(poll, "🔥")
	s.runOnly(second, voter)
	s.skipTime(48 * time.Hour)
	testutil.RequireValue(newcomer.JoinGroup(testutil.RequireValue(second.CreateLink(LinkOptions{GroupID: id})).Code, "", ""))
	s.runOnly(second, voter, newcomer)
	s.expectTotals(poll, "Yes=1 No=0 🔥=1", second, voter, newcomer)
	expectEqual(t, "LacksActions", newcomer.getMessage(poll).LacksActions, false)
}

func TestLostEditsAndDeletionsFollowTheRuleForResponses(t *testing.T) {
	t.Parallel()
	losses := map[string]func(*simulation, uint64){
		"restore": (*simulation).restoreServers, "this shard": func(s *simulation, round uint64) { s.acceptLoss(round, 0x80) },
		"another shard": func(s *simulation, round uint64) { s.acceptLoss(round, 0) },
	}
	for name, loseRecords := range losses {
		for isRepeated, expected := range map[bool][]string{false: {"original", "secret"}, true: {"edited", ""}} {
			t.Run(fmt.Sprintf("%s/repeated=%t", name, isRepeated), func(t *testing.T) {
				s, id := newGroupWithAdmins(t, 1, "Admin", "Author", "Absent")
				admin, author, absent := s.members[0], s.members[1], s.members[2]
				edited, deleted := s.sendDelivered(author, id, "original"), s.sendDelivered(author, id, "secret")
				backupRound := s.round
				edit := author.editText(edited, "edited")
				author.deleteForEveryone(deleted)
				s.runOnly(admin, author)
				if loseRecords(s, backupRound); isRepeated {
					s.runOnly(admin, author)
				}
				testutil.PanicOnError(admin.RemoveGroupMember(id, author.GetProfile().Member))
				s.runOnly(admin)
				s.runOnly(s.members...)
				s.expectTexts(admin, id, expected...)
				s.expectTexts(absent, id, expected...)
				expectEqual(t, "the witness lists the edit", slices.ContainsFunc(testutil.RequireValue(admin.ListMessageVersions(edited.ID)),
					func(version Message) bool { return version.ID == edit.ID }), true)
				s.expectVerifiedReport(admin, edit.ID, author.GetProfile().Member, "edited")
			})
		}
	}
}

func TestDeletionOfAChatKeepsTheActionsOnItsBacklog(t *testing.T) {
	t.Parallel()
	s, reader, author, id := newContactPair(t)
	reader.isOffline = true
	deleted, edited := s.sendDelivered(author, id, "sent by mistake"), s.sendDelivered(author, id, "meeting at 6")
	s.sendBacklog(author, id, 90)
	s.runUntilIdle()
	author.deleteForEveryone(deleted)
	author.editText(edited, "meeting at 8")
	s.sendDelivered(author, id, "newest")
	s.returnOnLowData(reader, time.Minute, 1)
	s.runUntil(func() bool { return slices.Contains(reader.listTexts(id), "newest") })
	expectError(t, getError(reader.GetMessage(edited.ID)), ErrNotFound)
	testutil.PanicOnError(reader.DeleteConversation(id))
	s.acceptRequests(reader)
	expectEqual(t, "IsDeleted", reader.getMessage(deleted).IsDeleted, true)
	expectEqual(t, "the edited text", reader.getMessage(edited).Text, "meeting at 8")
	s.expectReportable(reader, id)
}

// sendContactState sends a ContactState that alter has falsified.
func (s *simulation) sendContactState(m *member, id string, alter func(*schema.Contact)) {
	testutil.PanicOnError(m.updateConversation(id, func(conversation *schema.Conversation) error {
		alter(conversation.Contact)
		m.contacts.Sync.SendContactState(conversation, false)
		return nil
	}))
	s.runUntilIdle()
}

func TestContactCannotFailTextsFromAfterItsAcceptance(t *testing.T) {
	t.Parallel()
	s, owner, requester, id := newContactPair(t)
	text := s.sendDelivered(requester, id, "text")
	s.sendContactState(owner, id, func(contact *schema.Contact) { contact.FirstShownRound = 1 << 40 })
	expectEqual(t, "the state", requester.getState(text), MessageDelivered)
}

func TestContactStateCannotBackdateTheEndOfATimer(t *testing.T) {
	t.Parallel()
	s, alice, bob, id := newTimedContactPair(t)
	text := alice.getMessage(s.sendDelivered(alice, id, "text"))
	s.runRounds(5)
	s.sendContactState(bob, id, func(contact *schema.Contact) { contact.OwnTimerSeconds, contact.OwnTimerRound = 0, text.Round-1 })
	expectEqual(t, "the contact's timer", alice.findConversation(id).PeerTimerSeconds, 0)
	expectEqual(t, "the text has an expiry", alice.getMessage(text).ExpiresAt.Equal(text.ExpiresAt) && !text.ExpiresAt.IsZero(), true)
}

func TestCancelledReactionDoesNotKeepADeletedPostPinned(t *testing.T) {
	t.Parallel()
	s, id := newGroupWithAdmins(t, 1, "Admin", "Author")
	admin, author := s.members[0], s.members[1]
	post := s.pinNewPost(id, admin, author, "pinned")
	testutil.RequireValue(admin.CancelMessage(admin.sendReaction(post, "🔥").ID))
	author.deleteForEveryone(post)
	s.runOnly(admin, author)
	expectEqual(t, "the pin count", len(testutil.RequireValue(author.GetGroupPins(id)).Posts), 0)
}

func TestNewMemberCannotListTheEditOfAnEarlierPost(t *testing.T) {
	t.Parallel()
	s, id := newGroupWithAdmins(t, 1, "Author")
	author, newcomer := s.members[0], s.addMember("Newcomer")
	post := s.sendDelivered(author, id, "original")
	s.joinGroup(id, author, newcomer)
	edit := author.editText(post, "edited")
	s.runUntilIdle()
	expectError(t, getError(newcomer.ListMessageVersions(edit.ID)), ErrNotFound)
}

func TestContactCannotBackdateAChangeOfItsTimer(t *testing.T) {
	t.Parallel()
	s, alice, bob, id := newTimedContactPair(t)
	sequence := bob.conversations.Table.ByID[schema.ParseID(id)].Sequence
	s.runRounds(5)
	text := s.sendDelivered(alice, id, "text")
	testutil.PanicOnError(bob.updateConversation(id, func(conversation *schema.Conversation) error {
		payload := &hushpb.Payload{Sequence: sequence + 1, Control: &hushpb.Payload_TimerSeconds{}}
		bob.outbox.EnqueueEnvelope(conversation, conversation.Contact.GetRoute(),
			bob.composer.SealEncoded(conversation, hushpb.Marshal(payload)), nil)
		return nil
	}))
	s.runUntilIdle()
	expectEqual(t, "the contact's timer", alice.findConversation(id).PeerTimerSeconds, 0)
	expectGroupIssue(t, "a contact can date the end of a timer back to its previous message", alice.getMessage(text).ExpiresAt.IsZero(), false)
}

func TestLostDeletionOfADemotedAdminCountsForNobody(t *testing.T) {
	t.Parallel()
	s, id := newGroupWithAdmins(t, 2, "Witness", "Demoted", "Absent")
	witness, demoted, absent := s.members[0], s.members[1], s.members[2]
	post := s.sendDelivered(absent, id, "post")
	backupRound := s.round
	deletion := demoted.deleteForEveryone(post)
	s.runOnly(witness, demoted)
	s.restoreServers(backupRound)
	testutil.PanicOnError(witness.SetGroupAdmin(id, demoted.GetProfile().Member, false))
	s.runOnly(witness)
	s.runOnly(s.members...)
	s.expectTexts(witness, id, "post")
	s.expectTexts(absent, id, "post")
	expectEqual(t, "the deletion's state", demoted.getState(deletion), MessageHeld)
}
