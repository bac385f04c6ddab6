package client

import (
	"bytes"
	"testing"
	"time"

	"hushmarket.example/hush/client/internal/schema"
	"hushmarket.example/hush/franking"
	"hushmarket.example/hush/internal/client/session"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/testutil"
	"hushmarket.example/hush/onion"
)

func TestLateWelcomeCannotShortenTheWindowOfItsAuthorsPosts(t *testing.T) {
	for _, isHonest := range []bool{false, true} {
		s, id := newGroupWithAdmins(t, 1, "Admin")
		admin, victim := s.members[0], s.addMember("Victim")
		s.requestToJoin(id, admin, victim)
		testutil.RequireValue(admin.AcceptRequest(s.getOnlyRequest(admin).ID, ""))
		conversation := admin.conversations.Table.ByID[schema.ParseID(id)]
		s.runUntil(func() bool { return admin.outbox.HasEntry(conversation, schema.RouteWelcome) })
		welcome := admin.outbox.ListEntries(conversation, schema.RouteWelcome)[0]
		testutil.PanicOnError(admin.env.DB.Run(func() error { admin.outbox.RemoveEntries(welcome); return nil }))
		threat := admin.sendText(id, "threat")
		s.runUntilIdle()
		if !isHonest { // It does not write the post again.
			testutil.PanicOnError(admin.DeleteMessage(threat.ID))
		}
		s.skipTime(almostMessageLifetime)
		welcomeRound := s.round
		welcome.IsRemoved = false
		testutil.PanicOnError(admin.env.DB.Run(func() error { admin.outbox.AppendEntry(welcome); return nil }))
		s.runOnly(admin, victim)
		shown, err := victim.GetMessage(threat.ID)
		expectEqual(t, "the post is shown", err == nil, isHonest)
		expectEqual(t, "its window starts after the welcome", shown.Round > welcomeRound, isHonest)
	}
}

// postBeforeLateWelcome has Author post after the addition of joinerCount members, whose snapshot is then 20 days overdue.
func postBeforeLateWelcome(t *testing.T, joinerCount int) (*simulation, Message) {
	s, id := newGroupWithAdmins(t, 1, "Admin", "Author")
	admin, author := s.members[0], s.members[1]
	for range joinerCount {
		s.requestToJoin(id, admin, s.addMember("Joiner"))
	}
	for _, request := range testutil.RequireValue(admin.ListRequests())[1:] {
		testutil.RequireValue(admin.AcceptRequest(request.ID, ""))
	}
	s.acceptWithoutSnapshot(id, admin)
	post := author.sendText(id, "threat")
	s.runUntilIdle()
	s.skipDaysWithExpiry(20)
	return s, post
}

// hasWholeReportingTime reports whether moderation accepts m's report of post for another directory.MessageLifetime.
func (s *simulation) hasWholeReportingTime(m *member, post Message) bool {
	report := testutil.RequireValue(franking.ParseReport(testutil.RequireValue(m.ExportReport(post.ID))))
	return directory.ReportWindow-s.network.CloseTime(s.round).Sub(s.network.CloseTime(report.Round)) >= directory.MessageLifetime
}

func TestLateAdminLeavesANewMemberTheWholeReportingTime(t *testing.T) {
	for _, hasLaterMember := range []bool{false, true} {
		s, post := postBeforeLateWelcome(t, 1)
		id, admin, joiner, later := post.ConversationID, s.members[0], s.members[2], s.addMember("Later")
		if hasLaterMember {
			s.runOnly(admin, joiner, later)
			s.joinGroup(id, admin, later)
		}
		s.runOnly(s.members...)
		s.expectTexts(joiner, id, post.Text)
		expectEqual(t, "the reporting time is whole", s.hasWholeReportingTime(joiner, post), true)
		shown := testutil.RequireValue(joiner.GetMessage(post.ID))
		expectEqual(t, "days from the post to its last report", shown.ReportableUntil.Sub(shown.Time)/(24*time.Hour), 50)
		expectEqual(t, "the admin has the renewal", s.hasWholeReportingTime(admin, post), false)
		if hasLaterMember {
			s.expectTexts(later, id)
		}
	}
}

func TestLostRenewalIsWrittenAgain(t *testing.T) {
	runWithEachLoss(t, func(t *testing.T, loseRecords func(*simulation, uint64)) {
		s, post := postBeforeLateWelcome(t, 1)
		admin, author, joiner := s.members[0], s.members[1], s.members[2]
		s.runOnly(admin, joiner)
		backupRound := s.round
		s.runOnly(author)
		loseRecords(s, backupRound)
		s.runOnly(author, joiner)
		expectEqual(t, "the reporting time is whole", s.hasWholeReportingTime(joiner, post), true)
	})
}

func TestLateMembersShareOneRenewal(t *testing.T) {
	s, post := postBeforeLateWelcome(t, 4)
	author, renewalCount, checkCount := s.members[1], 0, 0
	sent := author.outbox.FindSentEnvelope(&schema.OutboxEntry{
		ConversationID: schema.ParseID(post.ConversationID), OriginalID: schema.ParseID(post.ID),
	})
	s.alterSlot = func(m *member, slot *session.Slot) {
		if bytes.Equal(slot.Content, sent.Content) {
			renewalCount++
		}
		for _, check := range author.outbox.ListEntries(author.conversations.Table.ByID[sent.ConversationID], schema.RouteCheck) {
			if m == author && slot.Operation.Kind == onion.OperationWrite && slot.Operation.Address == check.Fragments[0].Mailbox.DeriveAddress() {
				checkCount++
			}
		}
	}
	previousCount := author.operationCount[onion.OperationWrite]
	s.runOnly(s.members...)
	expectEqual(t, "renewal count", renewalCount, 1)
	// After its absence the author may also check its version, as it would with one joiner.
	expectEqual(t, "the author's write count", author.operationCount[onion.OperationWrite]-previousCount, 1+min(checkCount, 1))
	for _, joiner := range s.members[2:] {
		expectEqual(t, "the reporting time is whole", s.hasWholeReportingTime(joiner, post), true)
	}
}

func TestExpiredReportIsRepeatedWithItsRenewal(t *testing.T) {
	s, post := postBeforeLateWelcome(t, 1)
	admin, author, joiner := s.members[0], s.members[1], s.members[2]
	s.runOnly(admin, joiner)
	testutil.RequireValue(joiner.SubmitReport(post.ID, CategoryThreat))
	s.runUntilIdle()
	s.answerReport(0, directory.Moderation, franking.VerdictExpired, 0)
	s.runUntil(func() bool { return testutil.RequireValue(joiner.GetReport(post.ID)).State == ReportExpired })
	expectEqual(t, "state without a renewal", testutil.RequireValue(joiner.SubmitReport(post.ID, CategoryThreat)).State, ReportExpired)
	// The report is absent while the renewal is read, so that only SubmitReport can repeat it.
	expired := joiner.reports.Table.FindReport(schema.ParseID(post.ID))
	testutil.PanicOnError(joiner.env.DB.Run(func() error { joiner.env.DB.DeleteRecord(expired); return nil }))
	s.runOnly(author, joiner)
	testutil.PanicOnError(joiner.env.DB.Run(func() error { joiner.env.DB.SaveRecord(expired); return nil }))
	expectEqual(t, "state with a renewal", testutil.RequireValue(joiner.SubmitReport(post.ID, CategoryThreat)).State, ReportQueued)
	s.runUntilIdle()
	submitted := testutil.RequireValue(franking.ParseReport(s.intake[len(s.intake)-1].Report))
	expectEqual(t, "round of the evidence", submitted.Round, testutil.RequireValue(joiner.GetMessage(post.ID)).Round)
}
