package client

import (
	"testing"

	"hushmarket.example/hush/internal/testutil"
)

func TestLostFileReturnsAfterItsSenderHasDeletedIt(t *testing.T) {
	s, alice, bob, id := newFilePair(t)
	backupRound := s.round
	bob.isOffline = true
	sent := alice.sendFile(id, generatePhoto(1), "")
	s.runUntilIdle()
	testutil.PanicOnError(alice.DeleteMessage(sent.ID))
	s.chunkStore.loseChunks(backupRound)
	s.reconnectMember(bob)
	s.runRounds(100)
	s.expectTexts(bob, id, "")
	expectGroupIssue(t, "a file that the servers lose stays unavailable if its sender has deleted it",
		bob.getAttachmentView(sent).State, AttachmentComplete)
}

func TestNewMemberCanVoteInAPinnedPoll(t *testing.T) {
	s, admin, _, _ := newContactPair(t)
	id, newcomer := s.createGroup(admin), s.addMember("Newcomer")
	poll := admin.createPoll(id)
	s.runUntilIdle()
	testutil.PanicOnError(admin.PinMessage(poll.ID))
	s.joinGroup(id, admin, newcomer)
	copied := testutil.RequireValue(newcomer.GetGroupPins(id)).Posts[0].Message
	expectGroupIssue(t, "a pinned poll reaches a later member as a text", getError(newcomer.Vote(copied.ID, 1)) == nil, true)
}
