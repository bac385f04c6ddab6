package client

import (
	"testing"

	"hushmarket.example/hush/internal/testutil"
)

// The backup dates the block 5 hours ahead. The import must correct that time together with the clock's spans.
func TestBackupFromAFastClockKeepsTheStartOfItsBlock(t *testing.T) {
	t.Parallel()
	const a, b = 0, 1
	checkScheduleInBothReadModes(t, []modelAction{
		{"stepClock", a, b, 4}, {"toggleBlock", a, b, 0}, {"copyProfile", a, b, 0}, {"stepClock", a, b, 2}, {"restoreBackup", a, b, 0},
		{"post", b, a, 0},
	})
}

// In each schedule, the restored admin reads its own deletion from the mailbox before the servers lose it.
func TestRestoredProfileRetransmitsItsOwnLostDeletion(t *testing.T) {
	t.Parallel()
	const a, b, c = 0, 1, 2
	rollBack := modelAction{kind: "rollBackServers"}
	for name, schedule := range map[string][]modelAction{
		"backup, and an offline reader": {
			{"post", b, a, 2}, {kind: "run", parameter: 4}, {"toggleOffline", b, a, 0}, {"deleteForEveryone", a, b, 0}, {kind: "run", parameter: 2},
			{"restoreBackup", a, b, 0}, {kind: "settle"}, rollBack,
		},
		"copied files, and a restored reader": {
			{"post", a, c, 2}, {kind: "settleAll"}, {"deleteForEveryone", b, a, 1}, {kind: "run", parameter: 4}, {"restoreFiles", b, c, 0},
			{kind: "run"}, rollBack, {"restoreFiles", c, b, 0},
		},
	} {
		t.Run(name, func(t *testing.T) { checkScheduleInBothReadModes(t, schedule) })
	}
}

func TestRestoredProfileRetransmitsItsOwnLostPostToTheMembersOfItsVersion(t *testing.T) {
	t.Parallel()
	w := newModelWorld(true)
	w.t = t
	admin, author, reader, id := w.members[0], w.members[2], w.members[3], w.oracle.groupID
	reader.isOffline = true
	backupRound := w.round
	author.sendText(id, "before the addition")
	w.runUntilIdle()
	w.restoreProfile(author, true)
	joiner := w.addMember("Joiner")
	link := testutil.RequireValue(admin.CreateLink(LinkOptions{GroupID: id}))
	testutil.RequireValue(joiner.JoinGroup(link.Code, "", ""))
	w.acceptRequests(admin)
	w.restoreServers(backupRound)
	w.runOnly(w.members...)
	w.expectTexts(reader, id, "before the addition")
	expectEqual(t, "the joiner's state", joiner.findConversation(id).State, ConversationActive)
	w.expectTexts(joiner, id)
}

func TestRestoredFilesJoinThroughARequestOfTheLostProfileAfterARollback(t *testing.T) {
	t.Parallel()
	const a, b, c = 0, 1, 2
	testutil.ExpectFailure(t, "an admin accepts a request that both the servers and the requester's files have lost",
		checkModelSchedule([]modelAction{
			{"leave", c, a, 0}, {kind: "settleAll"}, {"join", c, b, 1}, {kind: "settle"}, {"restoreFiles", c, a, 0}, {kind: "rollBackServers"},
		}, false))
}
