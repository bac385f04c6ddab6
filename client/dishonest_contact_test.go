package client

import (
	"math"
	"strings"
	"testing"
	"time"

	"hushmarket.example/hush/client/internal/component/resender"
	"hushmarket.example/hush/client/internal/component/resends"
	"hushmarket.example/hush/client/internal/payloads"
	"hushmarket.example/hush/client/internal/schema"
	"hushmarket.example/hush/franking"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/testutil"
)

func TestEmptyNameCannotHideARename(t *testing.T) {
	s, admin, sender, _ := newContactPair(t)
	id := s.createGroup(admin, sender)
	for _, name := range []string{"", "Alice"} {
		testutil.PanicOnError(sender.updateConversation(id, func(conversation *schema.Conversation) error {
			sender.composer.SendPayload(conversation, payloads.NewContentPayload(franking.Content{Kind: franking.KindDisplayName, Text: name}))
			return nil
		}))
		s.runUntilIdle()
	}
	s.expectHistory(admin, id, "Bob renamed Alice")
}

func TestRepeatedRequestKeepsEachNoteReportable(t *testing.T) {
	s := newSimulation(t)
	victim, sender := s.addMember("Victim"), s.addMember("Sender")
	link := victim.createContactLink().Code
	for range 2 {
		testutil.RequireValue(sender.AddContact(link, "", "threat"))
		s.runUntilIdle()
	}
	id := testutil.RequireValue(victim.AcceptRequest(s.getOnlyRequest(victim).ID, "")).ID
	events := testutil.RequireValue(victim.ListHistoryEvents(id, Page{}))
	expectEqual(t, "event count", len(events), 2)
	for _, event := range events {
		expectError(t, getError(victim.PreviewReport(event.MessageID)), nil)
	}
}

func TestContactCannotDuplicateAReturnedText(t *testing.T) {
	s, _, victim, id := newContactPair(t)
	kept, lost := victim.messages.FindMessage(schema.ParseID(victim.sendText(id, "yes").ID)),
		victim.messages.FindMessage(schema.ParseID(victim.sendText(id, "no").ID))
	s.runUntilIdle()
	testutil.PanicOnError(victim.DeleteMessage(lost.ID.String()))
	for range 2 {
		answer := new(hushpb.ResendAnswer)
		for _, replayed := range []schema.Message{*kept, *lost, *lost} {
			replayed.ID, replayed.Round = schema.GenerateID(), s.round
			answer.ReturnedTexts = append(answer.ReturnedTexts, new(resender.AnswerBuilder).BuildText(&replayed, replayed.Seed))
		}
		testutil.PanicOnError(victim.updateContact(id, func(conversation *schema.Conversation) error {
			victim.resender.ApplyHistoryAnswer(conversation, new(resends.Request), answer)
			return nil
		}))
	}
	s.expectTexts(victim, id, "yes", "no")
}

func TestResendBackoffCannotShortenTheWindow(t *testing.T) {
	s, victim, sender, id := newContactPair(t)
	sendUnreadable := func(body string) {
		testutil.PanicOnError(sender.updateContact(id, func(conversation *schema.Conversation) error {
			sender.resender.EnqueueResendEnvelope(conversation, 1, []byte(body), nil)
			return nil
		}))
		sender.isOffline, victim.isOffline = false, true
		s.runRounds(1)
		sender.isOffline, victim.isOffline = true, false
		s.runRounds(10)
	}
	sendUnreadable("never answered")
	resend := victim.resends.ByConversation[schema.ParseID(id)]
	for range 12 {
		s.round = resend.DueRound
		s.runRounds(5)
	}
	sendUnreadable("threat")
	s.skipTime(resends.FirstResendTimeout)
	s.runRounds(2)
	unreadable := victim.resends.ListUnreadable(schema.ParseID(id))
	expectEqual(t, "unreadable count", len(unreadable), 2)
	expectEqual(t, "the sender's time to answer has started", unreadable[1].RequestRound != 0, true)
}

func TestWithheldStateCannotRevealOlderTexts(t *testing.T) {
	for delay, expected := range map[time.Duration][]string{0: {"threat"}, 23 * time.Hour: nil} {
		s, victim, sender, id := newContactPair(t)
		conversation := sender.conversations.Table.ByID[schema.ParseID(id)]
		conversation.State = ConversationPending // It writes to the daily mailbox, which a probe reads.
		s.alterSlot = omitAnnouncement
		sender.sendText(id, "threat")
		s.runUntilIdle()
		s.alterSlot, conversation.State = nil, ConversationActive
		s.skipTime(47 * time.Hour)
		var entry *schema.OutboxEntry
		testutil.PanicOnError(sender.env.DB.Run(func() error {
			payload := payloads.NewContentPayload(franking.Content{Kind: franking.KindDisplayName, Text: strings.Repeat("name", 125)})
			payload.Control = &hushpb.Payload_ContactState{ContactState: &hushpb.ContactState{FirstRound: s.network.CountRounds(time.Hour)}}
			entry, _ = sender.composer.SendPayload(conversation, payload)
			entry.Fragments[1].RetryRound = math.MaxUint64
			return nil
		}))
		s.runRounds(10)
		s.skipTime(delay)
		entry.Fragments[1].RetryRound = 0
		s.runUntilIdle()
		s.expectTexts(victim, id, expected...)
	}
}
