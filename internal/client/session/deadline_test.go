package session

import (
	"testing"

	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/protocol/memberlink"
	"hushmarket.example/hush/internal/testutil"
)

func TestUnansweredRoundsAreOverdueAndStallTheSession(t *testing.T) {
	t.Parallel()
	entry := startFakeEntry(t)
	session, handler := entry.startMember(0, fillRead)
	submitted := receiveRealSubmission(t, entry)
	receiptRound := submitted.message.Round
	for {
		submitted.link.sendFrame(&hushpb.ServerFrame{Receipt: entry.signReceipt(submitted.link.memberKey, submitted.message)})
		if submitted.message.Round >= receiptRound+DeadlineRounds {
			session.mutex.Lock()
			pending := session.submissions.findSubmission(receiptRound)
			isLate := pending != nil && pending.hasReceipt && !pending.isOverdue && submitted.message.Round > receiptRound+DeadlineRounds
			session.mutex.Unlock()
			if isLate {
				t.Fatalf("round %d is not overdue after the submission of round %d", receiptRound, submitted.message.Round)
			}
		}
		if session.Status().IsStalled {
			break
		}
		submitted = testutil.ReceiveValue(t, entry.submissions)
	}
	if round := testutil.ReceiveValue(t, handler.OverdueRounds); round != receiptRound {
		t.Fatalf("the first overdue round is %d, expected %d", round, receiptRound)
	}
	for !testutil.ReceiveValue(t, handler.Statuses).IsStalled {
	}
	decision := &hushpb.Decision{Round: submitted.message.Round, PreviousRound: submitted.message.Round - 1, Committed: true}
	submitted.link.sendFrame(&hushpb.ServerFrame{Decisions: []*hushpb.Signed{entry.signDocument(directory.Mailbox, decision)}})
	if status := testutil.ReceiveValue(t, handler.Statuses); status.IsStalled || status.State != StateOnline {
		t.Fatalf("the status after a commit is %+v, expected online and not stalled", status)
	}
}

func TestDelayedRepliesAreOverdueOnlyWithTheReceiptThatTheyAwait(t *testing.T) {
	const firstRound, deadlineRound = 10, 10 + DeadlineRounds
	for name, test := range map[string]struct {
		replyDelayMs           uint32
		sendRound              uint64
		hasReceipt, isExpected bool
	}{
		"undelayed, at the send":     {0, deadlineRound, false, true},
		"delayed, at the send":       {750, deadlineRound, false, false},
		"delayed, at the receipt":    {750, deadlineRound, true, true},
		"delayed, at the later send": {750, deadlineRound + 1, false, true},
	} {
		entry := startFakeEntry(t)
		config := entry.configureMember(NewShared(), 0)
		config.Handler = newRecordingHandler(nil)
		session := testutil.RequireValue(New(config))
		table, first := &session.submissions, &submission{round: firstRound, hasReceipt: true, filledCount: 1}
		first.message.ReplyDelayMs = test.replyDelayMs
		table.addSubmission(first)
		if table.checkDeadlines(test.sendRound); test.hasReceipt {
			next := &submission{round: test.sendRound, message: hushpb.Submission{Round: test.sendRound}}
			next.digest = memberlink.HashSubmission(session.member.publicKey, &next.message)
			table.addSubmission(next)
			testutil.RequireValue(table.handleReceipt(entry.signReceipt(session.member.publicKey, &next.message), 0))
		}
		if first.isOverdue != test.isExpected {
			t.Errorf("%s: isOverdue is %t, expected %t", name, first.isOverdue, test.isExpected)
		}
	}
}
