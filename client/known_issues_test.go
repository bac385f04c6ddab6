package client

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"hushmarket.example/hush/client/internal/schema"
	"hushmarket.example/hush/internal/testutil"
)

func (m *member) compareTexts(conversationID string, expected ...string) error {
	if texts := m.listTexts(conversationID); !slices.Equal(texts, expected) {
		return fmt.Errorf("%s has the history %q, expected %q", m.env.Profile.Name, texts, expected)
	}
	return nil
}

func TestRestoreDoesNotReturnATextThatWasReadOffline(t *testing.T) {
	s, alice, bob, id := newContactPair(t)
	for _, m := range []*member{alice, bob} {
		testutil.PanicOnError(m.SetTimer(id, time.Minute))
		s.runUntilIdle()
	}
	backup := bob.takeBackup()
	s.exchangeTexts(id, "text ", 1, alice)
	bob.isOffline = true
	testutil.PanicOnError(bob.MarkRead(id, ""))
	s.skipTime(time.Hour)
	testutil.ExpectFailure(t, "a restore returns a disappearing text that was read after the last time online",
		s.replaceProfile(bob, backup).compareTexts(id))
}

func TestTextOfAWrongClockFromABlockIsNotShown(t *testing.T) {
	s, alice, bob, id := newContactPair(t)
	s.skipTime(2 * time.Hour)
	bob.env.Clock.GetLocalTime = func() time.Time { return s.network.CloseTime(s.round).Add(-time.Hour) }
	alice.setMemberBlocked(bob, true)
	s.runRounds(10)
	bob.isOffline = true
	bob.sendText(id, "during the block")
	s.runRounds(10)
	alice.setMemberBlocked(bob, false)
	bob.isOffline = false
	s.runUntilIdle()
	s.expectTexts(alice, id)
}

func TestTextOfAnOwnerOnRelease1IsShown(t *testing.T) {
	s := newSimulation(t)
	owner, requester := s.addMember("Owner"), s.addMember("Requester")
	id := testutil.RequireValue(requester.AddContact(owner.createContactLink().Code, "", "")).ID
	s.runUntilIdle()
	requester.isOffline = true
	// Release 1 sends no proof, and answers no resend request.
	owner.conversations.Table.ByID[schema.ParseID(id)].Contact.IsOwnProofPending = false
	s.acceptRequests(owner)
	texts := s.exchangeTexts(id, "text ", 1, owner)
	owner.isOffline, requester.isOffline = true, false
	s.runUntilIdle()
	testutil.ExpectFailure(t, "the first release cannot prove its member key to a new contact", requester.compareTexts(id, texts...))
}

func TestRequestOfRelease1IsShown(t *testing.T) {
	s := newSimulation(t)
	owner, requester := s.addMember("Owner"), s.addMember("Requester")
	s.claimMemberKey(requester, s.addMember("Requester")) // Like release 1, it has a valid trailer and no proof.
	testutil.RequireValue(requester.AddContact(owner.createContactLink().Code, "", ""))
	s.runUntilIdle()
	var err error
	if count := owner.countRequests(); count != 1 {
		err = fmt.Errorf("the owner has %d requests, expected 1", count)
	}
	testutil.ExpectFailure(t, "the first release cannot prove its member key in a request", err)
}

func TestCopyOfAPostOfRelease2KeepsItsSendersName(t *testing.T) {
	s, id := newGroupWithAdmins(t, 1, "Author", "Reader")
	author, reader, backupRound := s.members[0], s.members[1], s.round
	reader.isOffline = true
	testutil.PanicOnError(author.SetDisplayName("Renamed"))
	author.getGroup(id).IsPairedNamePending = false // Release 2 has the name only in its announcement.
	post := author.sendText(id, "text")
	s.runUntilIdle()
	s.restoreServers(backupRound)
	reader.isOffline = false
	s.runUntilIdle()
	s.expectTexts(reader, id, "text")
	var err error
	if name := testutil.RequireValue(reader.GetMessage(post.ID)).SenderName; name != "Renamed" {
		err = fmt.Errorf("the post has the name %q, expected %q", name, "Renamed")
	}
	testutil.ExpectFailure(t, "a post of an earlier release shows its sender's previous name if the servers lost the rename", err)
}
