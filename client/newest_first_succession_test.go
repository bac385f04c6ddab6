package client

import (
	"slices"
	"testing"
	"time"

	"hushmarket.example/hush/client/internal/group"
	"hushmarket.example/hush/client/internal/schema"
	"hushmarket.example/hush/internal/client/session"
	"hushmarket.example/hush/internal/testutil"
	"hushmarket.example/hush/onion"
)

// A succession is not on the channel of changes, so that cannot rule it out.
func TestPostDoesNotOvertakeTheSuccessionThatRemovesItsAuthor(t *testing.T) {
	s := newSimulation(t)
	admin, heir, witness, reader := s.addMember("Admin"), s.addMember("Heir"), s.addMember("Witness"), s.addMember("Reader")
	id := s.createGroup(admin, heir)
	s.joinGroup(id, admin, witness)
	s.joinGroup(id, admin, reader)
	admin.sendText(id, "first")
	s.runUntilIdle()
	s.restoreServers(s.round) // An admin's departure without a change counts only after a loss.
	s.runUntilIdle()
	reader.isOffline = true
	s.sendBacklog(witness, id, 30)

	// The admin's client writes its departure, and then reads nothing, so it keeps the superseded version.
	s.alterSlot = func(sender *member, slot *session.Slot) {
		if sender == admin && isRead(slot.Operation) {
			slot.Operation = onion.Operation{}
		}
	}
	testutil.PanicOnError(admin.updateConversation(id, func(conversation *schema.Conversation) error {
		admin.outbox.AnnounceMembershipEnd(conversation, s.round)
		return nil
	}))
	s.runUntil(func() bool { return witness.describeRoster(id) == "Heir* Reader Witness" })
	post := admin.sendText(id, "after the removal")
	s.runUntil(func() bool { return admin.getState(post) == MessageDelivered })
	admin.isOffline = true
	s.runUntilIdle()
	expectEqual(t, "a member who read in order shows the post", slices.Contains(witness.listTexts(id), post.Text), false)

	s.returnOnLowData(reader, time.Hour, 1)
	s.runUntilIdle()
	expectEqual(t, "the reader's roster", reader.describeRoster(id), "Heir* Reader Witness")
	expectEqual(t, "the reader shows the post", slices.Contains(reader.listTexts(id), post.Text), false)
	s.expectTexts(reader, id, witness.listTexts(id)...)
}

// The admin gives its departure only to the heir, so no member expects a succession.
func TestBacklogAgreesWithOtherReadersAfterAHiddenSuccession(t *testing.T) {
	for _, hasLoss := range []bool{false, true} {
		s := newSimulation(t)
		admin, heir, witness, reader := s.addMember("Admin"), s.addMember("Heir"), s.addMember("Witness"), s.addMember("Reader")
		id := s.createGroup(admin, heir)
		s.joinGroup(id, admin, witness, reader)
		if admin.sendText(id, "first"); hasLoss {
			s.runUntilIdle()
			s.restoreServers(s.round)
		}
		s.runUntilIdle()
		reader.isOffline = true
		s.sendBacklog(witness, id, 30)
		s.alterSlot = func(sender *member, slot *session.Slot) {
			if sender == admin && isRead(slot.Operation) {
				slot.Operation = onion.Operation{}
			}
		}
		forkKey := group.DeriveForkKey(admin.getGroup(id).State.Key)
		departure := admin.outbox.NewFinalStatement(admin.conversations.Table.ByID[schema.ParseID(id)], forkKey, s.round)
		testutil.PanicOnError(heir.updateConversation(id, func(conversation *schema.Conversation) error {
			heir.grouprepair.Forks.RetainRetransmission(departure, s.round, false)
			conversation.Group.Departed = [][32]byte{admin.env.Profile.MemberKey}
			heir.groupintents.Intents.ReconcileGroup(conversation)
			return nil
		}))
		s.runRounds(10)
		heir.isOffline = true
		admin.sendText(id, "after the succession")
		s.runRounds(10)
		admin.isOffline = true
		s.runUntilIdle()

		s.returnOnLowData(reader, time.Hour, 1)
		s.runUntilIdle()
		expectEqual(t, "the reader's roster", reader.describeRoster(id), witness.describeRoster(id))
		s.expectTexts(reader, id, witness.listTexts(id)...)
		expectEqual(t, "the witness follows the succession", witness.findConversation(id).MemberCount == 3, hasLoss)
	}
}
