package client

import (
	"context"
	"reflect"
	"testing"
	"time"

	"hushmarket.example/hush/client/internal/component/reports"
	"hushmarket.example/hush/franking"
	"hushmarket.example/hush/internal/client/session"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/reportwire"
	"hushmarket.example/hush/internal/testutil"
	"hushmarket.example/hush/onion"
)

// finishReportSearch advances the time until m has made every probe, and returns its reports.
func (s *simulation) finishReportSearch(m *member) []Report {
	s.t.Helper()
	s.runUntil(func() bool {
		s.skipTime(reports.LateProbeSpread / 2)
		return !m.reports.Backups.IsSearching()
	})
	s.runUntilIdle()
	return testutil.RequireValue(m.ListReports())
}

func TestRestoreRecoversALaterReport(t *testing.T) {
	s, alice, bob, id := newContactPair(t)
	backup := bob.takeBackup()
	s.reportThreat(alice, bob, id)
	report := testutil.RequireValue(bob.ListReports())[0]
	proof := testutil.RequireValue(bob.GetReportProof(report.ID))
	alice.isOffline = true
	bob = s.replaceProfile(bob, backup)
	s.restartMember(bob)
	s.finishReportSearch(bob)
	s.runRounds(10)
	expectEqual(t, "recovered report", reflect.DeepEqual(testutil.RequireValue(bob.ListReports()), []Report{report}), true)
	expectEqual(t, "recovered proof", reflect.DeepEqual(testutil.RequireValue(bob.GetReportProof(report.ID)), proof), true)
	s.answerReport(0, directory.Moderation, franking.VerdictVerified, reportwire.ResolutionWarned)
	s.skipTime(reports.MaxProbeInterval)
	s.runUntil(func() bool { return testutil.RequireValue(bob.GetReport(report.ID)).State == ReportResolved })
	expectEqual(t, "attempt count", len(s.intake), 1)
}

func TestRepeatedRestoresRecoverEachReportOnce(t *testing.T) {
	s, alice, bob, id := newContactPair(t)
	bob.takeBackup()
	addresses := map[[onion.AddressSize]byte]bool{}
	s.alterSlot = func(_ *member, slot *session.Slot) {
		if slot.Operation.Kind == onion.OperationWrite && slot.Operation.Bucket == onion.BucketNone {
			addresses[slot.Operation.Address] = true
		}
	}
	s.reportThreat(alice, bob, id)
	backup, reportCount := bob.takeBackup(), 1
	for _, delay := range []time.Duration{0, 48 * time.Hour, 0} {
		s.reportThreat(alice, bob, id)
		s.skipTime(delay)
		s.reportThreat(alice, bob, id)
		bob, reportCount = s.replaceProfile(bob, backup), reportCount+3
		s.reportThreat(alice, bob, id) // It precedes the end of the search.
		expectEqual(t, "report count", len(s.finishReportSearch(bob)), reportCount)
		expectEqual(t, "count of the copies' addresses", len(addresses), reportCount)
	}
}

func TestRestoreGivesTheMessageIDToTheHigherCategory(t *testing.T) {
	s, alice, bob, id := newContactPair(t)
	message := alice.sendText(id, "threat")
	s.runUntilIdle()
	backup := bob.takeBackup()
	for _, category := range []Category{CategorySpam, CategoryThreat} {
		testutil.RequireValue(bob.SubmitReport(message.ID, category))
		s.runUntilIdle()
	}
	bob = s.replaceProfile(bob, backup)
	testutil.RequireValue(bob.SubmitReport(message.ID, CategoryHarassment))
	categories := map[Category]int{}
	for _, report := range s.finishReportSearch(bob) {
		categories[report.Category]++
	}
	expectEqual(t, "spam and threat report counts", [2]int{categories[CategorySpam], categories[CategoryThreat]}, [2]int{1, 1})
	expectEqual(t, "category", testutil.RequireValue(bob.GetReport(message.ID)).Category, CategoryThreat)
}

func TestReportCopyOutlastsARestartAndARollback(t *testing.T) {
	s, alice, bob, id := newContactPair(t)
	message, backup := alice.sendText(id, "threat"), bob.takeBackup()
	s.runUntilIdle()
	backupRound := s.round
	testutil.RequireValue(bob.SubmitReport(message.ID, CategoryThreat))
	s.runUntil(func() bool {
		return len(bob.reports.Backups.Unstored) == 1 && bob.reports.Backups.Unstored[0].FirstRound != 0
	})
	s.restartMember(bob)
	s.runUntilIdle()
	s.rollBackServers(backupRound)
	s.announceLosses(1)
	s.skipTime(2 * reports.MaxProbeInterval)
	s.runUntil(func() bool { return len(bob.reports.Backups.Unstored) == 0 })
	expectEqual(t, "report count", len(s.finishReportSearch(s.replaceProfile(bob, backup))), 1)
}

func TestReportCausesNoWriteToABucket(t *testing.T) {
	s, alice, bob, id := newContactPair(t)
	message := alice.sendText(id, "threat")
	bob.takeBackup()
	s.runUntilIdle()
	s.runRounds(10)
	s.alterSlot = func(_ *member, slot *session.Slot) {
		if write := slot.Operation; write.Kind == onion.OperationWrite &&
			(write.Hint != [onion.HintSize]byte{} || write.Bucket != onion.BucketNone && write.Bucket != onion.BucketReport) {
			t.Errorf("a write has bucket %#x and hint %x, expected neither", write.Bucket, write.Hint)
		}
	}
	testutil.RequireValue(bob.SubmitReport(message.ID, CategoryThreat))
	s.runUntilIdle()
	s.runRounds(10)
}

func TestRefreshRecoversReportsWithoutDelay(t *testing.T) {
	s, alice, bob, id := newContactPair(t)
	backup := bob.takeBackup()
	s.reportThreat(alice, bob, id)
	s.reportThreat(alice, bob, id)
	bob.isOffline = true
	bob = s.restoreItems(backup)
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	expectError(t, bob.RefreshReports(ctx), context.Canceled)
	s.runRounds(40)
	expectEqual(t, "report count", len(testutil.RequireValue(bob.ListReports())), 2)
}

func TestSecondRestoreRecoversAReportFromJustAfterTheFirst(t *testing.T) {
	s, alice, bob, id := newContactPair(t)
	backup := bob.takeBackup()
	bob = s.replaceProfile(bob, backup)
	for _, probe := range bob.reports.Backups.Search.Probes { // Their random delays can be this long.
		probe.DueRound = s.round + s.network.CountRounds(30*time.Minute)
	}
	s.reportThreat(alice, bob, id)
	expectEqual(t, "report count", len(s.finishReportSearch(s.replaceProfile(bob, backup))), 1)
}

func TestSecondRestoreRecoversAReportFromDuringTheReplay(t *testing.T) {
	s, alice, bob, id := newContactPair(t)
	message := alice.sendText(id, "threat")
	s.runUntilIdle()
	backup := bob.takeBackup()
	s.reportThreat(alice, bob, id)
	bob.isOffline = true
	bob = s.restoreItems(backup)
	bob.isIndexRefused = true
	testutil.RequireValue(bob.SubmitReport(message.ID, CategoryThreat))
	s.runUntil(bob.status.isFlushed)
	expectEqual(t, "IsRecovering", bob.GetProfile().IsRecovering, true)
	bob.isOffline = true
	expectEqual(t, "report count", len(s.finishReportSearch(s.replaceProfile(bob, backup))), 2)
}

func TestRestoreRecoversTheReportsOfAnEarlierRelease(t *testing.T) {
	s, alice, bob, id := newContactPair(t)
	backup := bob.takeBackup()
	bob.env.Profile.HasLog = false // An earlier release writes no copy.
	s.reportThreat(alice, bob, id)
	s.reportThreat(alice, bob, id)
	s.answerReport(0, directory.Moderation, franking.VerdictVerified, reportwire.ResolutionSuspended)
	s.runUntil(func() bool { return len(bob.reports.Table.Open) == 1 })
	testutil.PanicOnError(bob.env.DB.Run(func() error {
		bob.env.Profile.HasLog, bob.env.Profile.HasReportBackups = true, false
		bob.env.DB.SaveRecord(&bob.env.Profile)
		return nil
	}))
	for range 3 { // Each short run writes one copy.
		s.restartMember(bob)
		s.runUntilIdle()
	}
	expectEqual(t, "copy count", len(bob.reports.Backups.ListBackups()), 2)
	expected := testutil.RequireValue(bob.ListReports())
	expectEqual(t, "recovered reports", reflect.DeepEqual(s.finishReportSearch(s.replaceProfile(bob, backup)), expected), true)
}
