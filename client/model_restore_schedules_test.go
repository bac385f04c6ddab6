package client

import (
	"testing"

	"hushmarket.example/hush/internal/testutil"
)

// In each schedule a rollback makes the reader retransmit an earlier request for history, while its contact answers a later one.
// TestRetransmittedRequestDisplacesNoAnswer has a fourth such schedule.
func TestTextOfCopiedFilesIsShownAfterARollback(t *testing.T) {
	t.Parallel()
	const a, b = 0, 1
	settleAll, rollBack := modelAction{kind: "settleAll"}, modelAction{kind: "rollBackServers"}
	for name, schedule := range map[string][]modelAction{
		"the reader returns to copied files, and later crashes": {
			{"restoreFiles", a, b, 0}, {"post", b, a, 0}, {"send", b, a, 0}, settleAll, {"send", a, b, 0}, rollBack,
			{"restoreFiles", b, a, 0}, {"send", b, a, 0}, {"crash", a, b, 0},
		},
		"the author sends while offline": {
			{"send", a, b, 0}, {"restoreFiles", b, a, 0}, {"send", b, a, 4}, settleAll, rollBack,
			{"restoreFiles", a, b, 0}, {"toggleOffline", a, b, 0}, {"copyProfile", b, a, 1}, {"send", a, b, 0},
		},
		"the reader restores a backup, and later crashes": {
			{"send", a, b, 4}, {"restoreBackup", b, a, 0}, settleAll, {"restoreFiles", a, b, 0}, rollBack,
			{"send", b, a, 4}, {"send", a, b, 0}, {"crash", b, a, 0},
		},
	} {
		t.Run(name, func(t *testing.T) { checkScheduleInBothReadModes(t, schedule) })
	}
}

func TestRestoredBackupKeepsTheOrderOfPostsUnderAWrongClock(t *testing.T) {
	t.Parallel()
	const a, b = 0, 1
	settleAll, restore, post := modelAction{kind: "settleAll"}, modelAction{"restoreBackup", b, a, 0}, modelAction{"post", b, a, 0}
	for name, schedule := range map[string][]modelAction{
		"5 hours ahead":     {{"stepClock", b, a, 4}, {"post", a, b, 3}, post, settleAll, restore, {kind: "run", parameter: 4}, post},
		"20 seconds behind": {{"stepClock", b, a, 3}, settleAll, post, {kind: "run", parameter: 3}, restore, post},
	} {
		t.Run(name, func(t *testing.T) { checkScheduleInBothReadModes(t, schedule) })
	}
}

func TestCopiedFilesKeepTheOrderOfPostsAfterReadingTheLog(t *testing.T) {
	t.Parallel()
	const a, b = 0, 1
	w := newModelWorld(false)
	w.applyAction(modelAction{"stepClock", b, a, 4})
	clear(w.oracle.mayBeAhead) // The oracle then checks the order of a post that precedes the next settleAll.
	testutil.RequireNoError(t, checkModelWorld(w, []modelAction{
		{"post", b, a, 3}, {kind: "settleAll"}, {"restoreFiles", b, a, 0}, {kind: "run", parameter: 4}, {"post", b, a, 4},
	}))
}

// B completes its departure before A retransmits the lost removal that precedes B's post.
// Readers refuse the post and mark a gap. B shows it as held.
func TestPostBetweenALostRemovalAndADepartureIsNotDelivered(t *testing.T) {
	t.Parallel()
	const a, b, c, d = 0, 1, 2, 3
	w := newModelWorld(true)
	checkErr := checkModelWorld(w, []modelAction{
		{"toggleOffline", b, a, 0}, {"toggleOffline", c, a, 0}, {"remove", a, b, 0}, {kind: "run", parameter: 3}, {"leave", b, a, 0},
		{"toggleOffline", b, a, 0}, {"toggleOffline", a, b, 0}, {"toggleOffline", d, a, 0}, {kind: "rollBackServers"},
		{"post", b, a, 0}, {kind: "run", parameter: 4},
	})
	testutil.RequireNoError(t, checkErr)
	for _, reader := range []int{a, c, d} {
		expectEqual(t, "the reader has a gap at the post", w.oracle.hasGap(w.members[reader], w.oracle.messages[0]), true)
	}
}

func checkScheduleInBothReadModes(t *testing.T, schedule []modelAction) {
	t.Helper()
	for _, hasLiveReads := range []bool{false, true} {
		testutil.RequireNoError(t, checkModelSchedule(schedule, hasLiveReads))
	}
}

func TestReplayedChatDeletionKeepsALaterUndecryptableText(t *testing.T) {
	const a, b = 0, 1
	for _, hasLiveReads := range []bool{false, true} {
		testutil.RequireNoError(t, checkModelSchedule([]modelAction{
			{"deleteChat", a, b, 0}, {"addContact", a, b, 0}, {kind: "settle"}, {kind: "run"}, {"restoreFiles", a, b, 0}, {"send", b, a, 0},
		}, hasLiveReads))
	}
}

func TestUndatedTextOfRestoredFilesIsCollapsedAfterABlock(t *testing.T) {
	const a, b = 0, 1
	checkScheduleInBothReadModes(t, []modelAction{
		{"stepClock", b, a, 5}, {"toggleBlock", a, b, 0}, {kind: "settle"}, {"toggleBlock", a, b, 0}, {"restoreFiles", b, a, 0},
		{"send", b, a, 4}, {"copyProfile", b, a, 1},
	})
}

func TestRestoredAdminWelcomesAReturningMember(t *testing.T) {
	const a, b = 0, 1
	checkScheduleInBothReadModes(t, []modelAction{
		{"remove", a, b, 0}, {kind: "run", parameter: 3}, {"join", b, a, 0}, {kind: "settle"}, {"answerRequests", a, b, 1},
		{kind: "run", parameter: 2}, {"restoreFiles", a, b, 0},
	})
}
