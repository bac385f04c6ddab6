package client

import (
	"fmt"
	"math"
	"strings"
	"testing"
	"time"

	"hushmarket.example/hush/client/internal/payloads"
	"hushmarket.example/hush/client/internal/schema"
	"hushmarket.example/hush/franking"
	"hushmarket.example/hush/internal/client/session"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/testutil"
	"hushmarket.example/hush/onion"
)

const almostMessageLifetime = directory.MessageLifetime - time.Hour

// withholdTail stores the head of content. The returned function sends the rest, and never renews the head.
func (s *simulation) withholdTail(sender *member, conversationID string, content franking.Content, sequenceLead uint64) (sendTail func()) {
	var entry *schema.OutboxEntry
	testutil.PanicOnError(sender.updateConversation(conversationID, func(conversation *schema.Conversation) error {
		conversation.Sequence += sequenceLead
		entry, _ = sender.composer.SendPayload(conversation, payloads.NewContentPayload(content))
		conversation.Sequence -= sequenceLead
		entry.Fragments[1].RetryRound = math.MaxUint64
		return nil
	}))
	s.runRounds(10)
	return func() {
		entry.Fragments[0].StoredRound, entry.Fragments[1].RetryRound = s.round, 0
		s.runUntilIdle()
	}
}

func TestWithheldTailCannotShortenTheWindow(t *testing.T) {
	text := "threat" + strings.Repeat(" ", 500)
	for delay, expected := range map[time.Duration][]string{23 * time.Hour: {text}, 25 * time.Hour: nil, almostMessageLifetime: nil} {
		s, victim, sender, id := newContactPair(t)
		sendTail := s.withholdTail(sender, id, franking.Content{Kind: franking.KindText, Text: text}, 0)
		s.skipTime(delay)
		sendTail()
		s.expectTexts(victim, id, expected...)
	}
}

func TestInterruptedMessageIsRenewed(t *testing.T) {
	for _, delay := range []time.Duration{25 * time.Hour, almostMessageLifetime, 31 * 24 * time.Hour} {
		s, alice, bob, id := newContactPair(t)
		message := alice.sendText(id, strings.Repeat("long ", 400))
		s.runRound()
		s.skipTime(delay)
		resumeRound := s.round
		s.restartMember(alice)
		s.runUntilIdle()
		s.expectTexts(bob, id, message.Text)
		sent, received := testutil.RequireValue(alice.GetMessage(message.ID)), testutil.RequireValue(bob.GetMessage(message.ID))
		expectEqual(t, "state, round and tag", fmt.Sprintf("%s %d %x", sent.State, sent.Round, sent.Tag),
			fmt.Sprintf("delivered %d %x", received.Round, received.Tag))
		expectEqual(t, "the window starts after the interruption", received.Round > resumeRound, true)
	}
}

func TestLateRequestCannotRevealOldTexts(t *testing.T) {
	for _, relation := range []string{"stranger", "declined", "contact"} {
		s := newSimulation(t)
		victim, sender := s.addMember("Victim"), s.addMember("Sender")
		link := testutil.RequireValue(victim.CreateLink(LinkOptions{})).Code
		id := testutil.RequireValue(sender.AddContact(link, "", "")).ID
		switch relation {
		case "stranger":
			testutil.PanicOnError(sender.env.DB.Run(func() error { sender.outbox.RemoveEntries(sender.outbox.Entries[0]); return nil }))
		case "declined":
			s.runUntilIdle()
			testutil.PanicOnError(victim.DeclineRequest(testutil.RequireValue(victim.ListRequests())[0].ID))
		case "contact":
			s.acceptRequests(victim)
			sender.conversations.Table.ByID[schema.ParseID(id)].State = ConversationPending
		}
		s.alterSlot = omitAnnouncement
		sender.sendText(id, "threat")
		s.runUntilIdle()
		s.alterSlot = nil
		s.skipTime(almostMessageLifetime)
		testutil.RequireValue(sender.AddContact(link, "", ""))
		sender.sendText(id, "hello")
		s.acceptRequests(victim)
		s.expectTexts(victim, id, "hello")
	}
}

func TestWithheldSnapshotCannotRevealOldPosts(t *testing.T) {
	s := newSimulation(t)
	admin, victim := s.addMember("Admin"), s.addMember("Victim")
	groupID := testutil.RequireValue(admin.CreateGroup("Tenants")).ID
	testutil.RequireValue(victim.JoinGroup(testutil.RequireValue(admin.CreateLink(LinkOptions{GroupID: groupID})).Code, "", ""))
	s.runUntilIdle()
	testutil.RequireValue(admin.AcceptRequest(testutil.RequireValue(admin.ListRequests())[0].ID, ""))
	conversation := admin.conversations.Table.ByID[schema.ParseID(groupID)]
	s.runUntil(func() bool { return len(admin.outbox.ListEntries(conversation, schema.RouteSnapshot)) > 0 })
	snapshot := admin.outbox.ListEntries(conversation, schema.RouteSnapshot)[0]
	testutil.PanicOnError(admin.env.DB.Run(func() error { admin.outbox.RemoveEntries(snapshot); return nil }))
	threat := admin.sendText(groupID, "threat")
	s.runRounds(10)
	expectEqual(t, "state of the threat", admin.getState(threat), MessageDelivered)
	s.skipTime(almostMessageLifetime)
	snapshot.IsRemoved = false
	testutil.PanicOnError(admin.env.DB.Run(func() error { admin.outbox.AppendEntry(snapshot); return nil }))
	s.runUntilIdle()
	admin.sendText(groupID, "hello")
	s.runUntilIdle()
	s.expectTexts(victim, groupID, "hello")
}

func TestWithheldResendCannotShortenTheWindow(t *testing.T) {
	for delay, isTimely := range map[time.Duration]bool{23 * time.Hour: true, almostMessageLifetime: false} {
		s, victim, sender, id := newContactPair(t)
		files := sender.copyItems()
		expected := s.exchangeTexts(id, "text ", 4, sender, victim)
		sender.isOffline, victim.isOffline = true, true
		sender = s.openFileCopy(files)
		threat := sender.sendText(id, "threat")
		s.runUntilIdle()
		sender.isOffline, victim.isOffline = true, false
		s.runRounds(10)
		s.skipTime(delay)
		sender.isOffline = false
		// The sender answers, and withholds the renewal.
		renewalRound := s.round + 40
		for s.round < renewalRound {
			s.runRound()
			for _, entry := range sender.outbox.Entries {
				if !entry.FindRenewedID().IsZero() {
					entry.Fragments[0].RetryRound = renewalRound + 1
				}
			}
		}
		if !isTimely {
			s.expectTexts(victim, id, expected...)
			expectEqual(t, "gaps", victim.formatGaps(id), string(GapAwaitingResend))
			s.runUntilIdle()
			s.expectRenewedText(sender, victim, threat, renewalRound)
		}
		s.expectTexts(victim, id, append(expected, "threat")...)
		expectEqual(t, "notices", victim.formatNotices(), "")
	}
}

func TestReplyCannotShowAnOldTextAgain(t *testing.T) {
	s, victim, sender, id := newContactPair(t)
	threat, own := sender.sendText(id, "threat"), victim.sendText(id, "own")
	getQuotedText := func(quotedID string) string {
		reply := testutil.RequireValue(sender.SendReply(id, " ", quotedID))
		s.runUntilIdle()
		return testutil.RequireValue(victim.GetQuotedMessage(testutil.RequireValue(victim.GetMessage(reply.ID)))).Text
	}
	expectEqual(t, "recent quotation", getQuotedText(threat.ID), "threat")
	s.skipTime(25 * time.Hour)
	expectEqual(t, "old quotation", getQuotedText(threat.ID), "")
	expectEqual(t, "old quotation of the reader", getQuotedText(own.ID), "own")

	shownCount := len(victim.listTexts(id))
	testutil.PanicOnError(sender.updateConversation(id, func(conversation *schema.Conversation) error {
		sender.composer.SendPayload(conversation, payloads.NewContentPayload(franking.Content{Kind: franking.KindText}))
		return nil
	}))
	s.runUntilIdle()
	expectEqual(t, "text count after an empty text", len(victim.listTexts(id)), shownCount)
}

func TestRepeatedNameKeepsTheNewerEvidence(t *testing.T) {
	s, victim, sender, id := newContactPair(t)
	content := franking.Content{Kind: franking.KindDisplayName, Text: "abuse" + strings.Repeat(" ", 500)}
	sendTail := s.withholdTail(sender, id, content, 1<<60)
	s.skipTime(23 * time.Hour)
	newerRound := s.round
	testutil.PanicOnError(sender.updateConversation(id, func(conversation *schema.Conversation) error {
		sender.composer.SendPayload(conversation, payloads.NewContentPayload(content))
		return nil
	}))
	s.runRounds(10)
	sendTail()
	shown := testutil.RequireValue(victim.GetMessage(victim.findConversation(id).DisplayNameID))
	expectEqual(t, "shown name", shown.Text, content.Text)
	expectEqual(t, "the shown name has the newer evidence", shown.Round > newerRound, true)
}

// Live reads need no hint in the index, so the lack of one does not prove that the lost profile lacked a text.
func TestRestoreRecoversATextThatOnlyLiveReadsShowed(t *testing.T) {
	s, victim, sender, id := newContactPair(t)
	backup := victim.takeBackup()
	s.skipTime(time.Hour)
	s.startLiveReads()
	s.alterSlot = func(_ *member, slot *session.Slot) { slot.Operation.Hint = [onion.HintSize]byte{} }
	sender.sendText(id, "threat")
	s.runRounds(10)
	s.alterSlot = nil
	s.expectTexts(victim, id, "threat")
	s.skipTime(20 * 24 * time.Hour)
	s.expectTexts(s.replaceProfile(victim, backup), id, "threat")
}
