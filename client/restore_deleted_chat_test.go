package client

import (
	"testing"
	"time"

	"hushmarket.example/hush/internal/testutil"
)

func TestRestoreEmitsNoEventForADeclinedText(t *testing.T) {
	t.Parallel()
	const a, b = 0, 1
	for _, restoreKind := range []string{"restoreBackup", "restoreFiles"} {
		schedule := []modelAction{
			{"deleteChat", a, b, 0}, {"send", b, a, 0}, {kind: "run", parameter: 4}, {"answerRequests", a, b, 0}, {kind: "run"},
			{restoreKind, a, b, 0},
		}
		checkScheduleInBothReadModes(t, schedule)
		// A later text is not declined, and must have its event.
		checkScheduleInBothReadModes(t, append(schedule, modelAction{"send", b, a, 0}))
		checkScheduleInBothReadModes(t, append(schedule, modelAction{kind: "settle"}, modelAction{"send", b, a, 0}))
	}
}

// buildBlockedResendSchedule makes B's restored files send a text in an outdated session before they have read their block of A.
// B then ignores the resend request, and A has deleted the chat that would show the gap.
func buildBlockedResendSchedule() []modelAction {
	const a, b = 0, 1
	settle := modelAction{kind: "settle"}
	return []modelAction{
		{"send", a, b, 0}, settle, {"send", b, a, 0}, settle, {"toggleBlock", b, a, 0}, settle, {"deleteChat", a, b, 0}, settle,
		{"restoreFiles", b, a, 0}, {"send", b, a, 0},
	}
}

func TestUndecryptableTextOfADeletedChatIsMarkedImmediately(t *testing.T) {
	t.Parallel()
	testutil.ExpectFailure(t, "a deleted chat shows no gap, and its awaiting_resend notice takes 7.5 minutes",
		checkModelSchedule(buildBlockedResendSchedule(), false))
}

func TestUndecryptableTextOfADeletedChatGetsANoticeAndArrivesAfterTheBlock(t *testing.T) {
	t.Parallel()
	w := newModelWorld(true)
	for _, action := range buildBlockedResendSchedule() {
		w.applyAction(action)
	}
	recipient, author := w.members[0], w.members[1]
	w.runUntilIdle()
	for range 4 { // Each resend attempt follows a timeout, the longest of which is 4 minutes.
		w.skipTime(4 * time.Minute)
		w.runUntilIdle()
	}
	expectEqual(t, "notices during the block", recipient.formatNotices(), string(NoticeAwaitingResend))
	expectEqual(t, "request count during the block", recipient.countRequests(), 0)

	testutil.PanicOnError(author.SetBlocked(recipient.GetProfile().Member, false))
	w.runUntilIdle()
	expectEqual(t, "notices after the block", recipient.formatNotices(), "")
	w.acceptRequests(recipient)
	w.expectTexts(recipient, w.oracle.chatIDs[modelPair{recipient, author}], "m2")
}
