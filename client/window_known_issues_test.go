package client

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"hushmarket.example/hush/client/internal/authentication"
	"hushmarket.example/hush/client/internal/channel"
	"hushmarket.example/hush/client/internal/component/resender"
	"hushmarket.example/hush/client/internal/payloads"
	"hushmarket.example/hush/client/internal/schema"
	"hushmarket.example/hush/franking"
	"hushmarket.example/hush/internal/client/session"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/testutil"
)

const shortenedWindowIssue = "a sender can shorten the reporting window"

// omitHints runs write, and the rounds that it needs, without the hints of sender.
func (s *simulation) omitHints(sender *member, write func()) {
	s.alterSlot = func(m *member, slot *session.Slot) {
		if m == sender {
			omitAnnouncement(m, slot)
		}
	}
	write()
	s.runUntilIdle()
	s.alterSlot = nil
}

// checkRemainingWindow fails if m shows a text that starts with "threat", and has under 30 days to report it.
// Such a text must state its real deadline.
func (s *simulation) checkRemainingWindow(m *member, conversationID string) error {
	for _, message := range testutil.RequireValue(m.ListMessages(conversationID, Page{})) {
		if remaining := message.Time.Add(directory.ReportWindow).Sub(s.network.CloseTime(s.round)); strings.HasPrefix(message.Text, "threat") &&
			remaining < directory.MessageLifetime {
			expectEqual(s.t, "IsLate", message.IsLate, true)
			expectEqual(s.t, "ReportableUntil",
				message.ReportableUntil.Equal(s.network.CloseTime(message.Round).Add(directory.MessageLifetime)), true)
			return fmt.Errorf("a new text is reportable for %v, expected %v", remaining, directory.MessageLifetime)
		}
	}
	return nil
}

func TestCombinedDelaysCannotShortenTheWindow(t *testing.T) {
	s, victim, sender, id := newContactPair(t)
	conversation := sender.conversations.Table.ByID[schema.ParseID(id)]
	conversation.State = ConversationPending // It writes to the daily mailboxes.
	s.round = channel.FindPeriod(s.network, s.round, true).LastRound
	s.skipTime(2 * time.Hour)
	s.omitHints(sender, func() {
		sendTail := s.withholdTail(sender, id, franking.Content{Kind: franking.KindText, Text: "threat" + strings.Repeat(" ", 500)}, 0)
		s.skipTime(time.Hour)
		s.alterSlot = nil
		sender.sendText(id, "announces the head")
		s.runRounds(10)
		s.skipTime(22 * time.Hour)
		s.omitHints(sender, sendTail)
	})
	conversation.Contact.FirstRound = s.round
	s.skipTime(46 * time.Hour)
	s.runRounds(10)
	s.expectTexts(victim, id, "announces the head")
	testutil.PanicOnError(sender.env.DB.Run(func() error { sender.contacts.Sync.SendContactState(conversation, false); return nil }))
	s.runUntilIdle()
	testutil.ExpectFailure(t, shortenedWindowIssue, s.checkRemainingWindow(victim, id))
}

func TestBacklogCannotShortenTheWindow(t *testing.T) {
	s, victim, sender, id := newContactPair(t)
	victim.isOffline = true
	s.exchangeTexts(id, "threat ", 1, sender)
	s.exchangeTexts(id, "filler ", 100, sender)
	victim.isOffline = false
	s.runUntil(func() bool { // The victim has one round in 6 hours.
		s.skipTime(6 * time.Hour)
		return slices.Contains(victim.listTexts(id), "threat 0")
	})
	testutil.ExpectFailure(t, shortenedWindowIssue, s.checkRemainingWindow(victim, id))
}

func TestRestoreCannotRevealATextThatHadNoHint(t *testing.T) {
	s, victim, sender, id := newContactPair(t)
	backup := victim.takeBackup()
	s.skipTime(time.Hour)
	s.omitHints(sender, func() { sender.sendText(id, "threat") })
	s.skipTime(20 * 24 * time.Hour)
	s.runUntilIdle()
	s.expectTexts(victim, id)
	testutil.ExpectFailure(t, shortenedWindowIssue, s.checkRemainingWindow(s.replaceProfile(victim, backup), id))
}

func TestHistoryAnswerCannotRevealATextFromBeforeTheBackup(t *testing.T) {
	s, victim, sender, id := newContactPair(t)
	s.skipTime(time.Hour)
	var threat Message
	s.omitHints(sender, func() { threat = sender.sendText(id, "threat") })
	s.skipTime(20 * 24 * time.Hour)
	s.runUntilIdle()
	testutil.PanicOnError(victim.SetPinned(id, true)) // It stores the progress.
	sender.isOffline = true
	victim = s.replaceProfile(victim, victim.takeBackup())
	answer := &hushpb.ResendAnswer{WrittenRounds: []uint64{testutil.RequireValue(sender.GetMessage(threat.ID)).Round}}
	testutil.PanicOnError(sender.updateConversation(id, func(conversation *schema.Conversation) error {
		key := victim.resends.ByConversation[conversation.ID].SealingKey.Public
		sealed, err := payloads.SealToKey(key[:], resender.LabelResendAnswer,
			authentication.AppendContactMAC(&sender.env.Profile, conversation.Contact, hushpb.Marshal(answer)))
		sender.resender.EnqueueResendEnvelope(conversation, schema.TypeResendAnswer, sealed, nil)
		return err
	}))
	sender.isOffline = false
	s.runUntilIdle()
	s.expectTexts(victim, id)
}

func TestOnlyATextOfOverTwoDaysIsLate(t *testing.T) {
	for delay, expected := range map[time.Duration]bool{47 * time.Hour: false, 49 * time.Hour: true} {
		s, reader, sender, id := newContactPair(t)
		reader.isOffline = true
		text := sender.sendText(id, "text")
		s.runUntilIdle()
		s.skipTime(delay)
		reader.isOffline = false
		s.runUntilIdle()
		s.skipTime(delay)
		expectEqual(t, "IsLate", testutil.RequireValue(reader.GetMessage(text.ID)).IsLate, expected)
	}
}
