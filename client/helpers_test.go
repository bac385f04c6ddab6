package client

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"hushmarket.example/hush/client/internal/component/readers"
	"hushmarket.example/hush/franking"
	"hushmarket.example/hush/internal/testutil"
)

func (s *simulation) runRounds(roundCount int) {
	for range roundCount {
		s.runRound()
	}
}

// runUntil returns the number of rounds that condition took to hold.
func (s *simulation) runUntil(condition func() bool) (roundCount int) {
	s.t.Helper()
	for ; !condition(); roundCount++ {
		if roundCount == 3000 {
			s.t.Fatalf("the condition is false after %d rounds", roundCount)
		}
		s.runRound()
	}
	return roundCount
}

func (s *simulation) isIdle() bool {
	return !slices.ContainsFunc(s.members, func(m *member) bool {
		return !m.isOffline && (!m.status.isFlushed() || !m.readpolicy.Policy.HasReadThrough(s.round) ||
			slices.ContainsFunc(m.readers.Table.Pending, (*readers.Reader).IsResponses))
	})
}

// runUntilIdle runs until the online members have nothing to write or read.
func (s *simulation) runUntilIdle() int {
	s.t.Helper()
	return s.runUntil(s.isIdle)
}

func (s *simulation) skipTime(duration time.Duration) { s.round += s.network.CountRounds(duration) }

// connectContacts runs the handshake, and returns the conversation's ID.
func (s *simulation) connectContacts(owner, requester *member) string {
	conversation := testutil.RequireValue(requester.AddContact(testutil.RequireValue(owner.CreateLink(LinkOptions{IsSingleUse: true})).Code,
		"", ""))
	s.acceptRequests(owner)
	return conversation.ID
}

func (s *simulation) acceptRequests(m *member) {
	s.runUntilIdle()
	for _, request := range testutil.RequireValue(m.ListRequests()) {
		testutil.RequireValue(m.AcceptRequest(request.ID, ""))
	}
	s.runUntilIdle()
}

func (s *simulation) joinGroup(groupID string, admin *member, joiners ...*member) {
	link := testutil.RequireValue(admin.CreateLink(LinkOptions{GroupID: groupID}))
	for _, m := range joiners {
		testutil.RequireValue(m.JoinGroup(link.Code, "", ""))
	}
	s.acceptRequests(admin)
}

func (s *simulation) createGroup(admin *member, joiners ...*member) string {
	groupID := testutil.RequireValue(admin.CreateGroup("Tenants")).ID
	s.joinGroup(groupID, admin, joiners...)
	return groupID
}

func (m *member) sendText(conversationID, text string) Message {
	return testutil.RequireValue(m.Send(conversationID, text))
}

func (m *member) getState(message Message) MessageState {
	return testutil.RequireValue(m.GetMessage(message.ID)).State
}

func (m *member) findConversation(id string) Conversation {
	return testutil.RequireValue(m.FindConversation(id))
}

func (m *member) listTexts(conversationID string) (texts []string) {
	for _, message := range testutil.RequireValue(m.ListMessages(conversationID, Page{})) {
		texts = append(texts, message.Text)
	}
	return texts
}

// expectTexts checks a history, and that everything shown in the conversation is reportable (I1).
func (s *simulation) expectTexts(m *member, conversationID string, expected ...string) {
	s.t.Helper()
	if texts := m.listTexts(conversationID); !slices.Equal(texts, expected) {
		s.t.Fatalf("%s has the history %.60q, expected %.60q", m.env.Profile.Name, texts, expected)
	}
	s.expectReportable(m, conversationID)
}

func (s *simulation) expectReportable(m *member, conversationID string) {
	s.t.Helper()
	for _, message := range append(testutil.RequireValue(m.ListMessages(conversationID, Page{})),
		testutil.RequireValue(m.ListNames(conversationID))...) {
		for _, response := range testutil.RequireValue(m.ListResponses(message.ID)) {
			if response.Direction == Incoming && response.Emoji != "" {
				s.expectVerifiedReport(m, response.ID, response.Sender, response.Emoji)
			}
		}
		if message.Direction == Outgoing {
			continue
		}
		if !message.IsDeleted {
			s.expectVerifiedReport(m, cmp.Or(message.EditID, message.ID), message.Sender, formatShownText(message))
		}
		if message.IsDeleted || message.EditID != "" {
			for _, version := range testutil.RequireValue(m.ListMessageVersions(message.ID)) {
				s.expectVerifiedReport(m, version.ID, message.Sender, formatShownText(version))
			}
		}
	}
}

// formatShownText returns the text of message, and the options of a poll on further lines.
func formatShownText(message Message) string {
	for _, option := range cmp.Or(message.Poll, &Poll{}).Options {
		message.Text += "\n" + option.Text
	}
	return message.Text
}

func (s *simulation) expectVerifiedReport(m *member, messageID, sender, text string) {
	s.t.Helper()
	outcome := s.chain.NewVerifier().VerifyReport(
		testutil.RequireValue(franking.ParseReport(testutil.RequireValue(m.ExportReport(messageID)))), s.chain.EnvelopeKey)
	if outcome.Verdict != franking.VerdictVerified || franking.FormatFingerprint(outcome.Sender) != sender || outcome.Content.Text != text {
		s.t.Fatalf("the report of %q from %s has the outcome %+v", text, sender, outcome)
	}
}

func expectEqual[T comparable](t tester, description string, actual, expected T) {
	t.Helper()
	if actual != expected {
		t.Fatalf("%s is %+v, expected %+v", description, actual, expected)
	}
}

func expectError(t tester, err, expected error) {
	t.Helper()
	if !errors.Is(err, expected) {
		t.Fatalf("the error is %v, expected %v", err, expected)
	}
}

func getError[T any](_ T, err error) error { return err }

// newContactPair returns a simulation with two contacts, and their conversation's ID.
func newContactPair(t tester) (s *simulation, alice, bob *member, conversationID string) {
	s = newSimulation(t)
	alice, bob = s.addMember("Alice"), s.addMember("Bob")
	return s, alice, bob, s.connectContacts(alice, bob)
}
