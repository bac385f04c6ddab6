package session

import (
	"testing"

	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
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
