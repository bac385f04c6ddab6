package controlstate

import (
	"cmp"
	"slices"

	"google.golang.org/protobuf/proto"

	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/replica/kv"
)

// ExposesLoss reports whether evidence, a decision of this group that another group holds, is
// missing from the state or contradicts it, beyond a loss that is already known.
func ExposesLoss(reader *kv.Reader, head *Head, evidence *hushpb.Decision) bool {
	if evidence.GetRound() <= max(head.AcceptedLossRound, head.LostDecision.GetRound()) || evidence.Round < head.FirstRetainedRound {
		return false
	}
	return !proto.Equal(loadDecision(reader, evidence.Round), evidence)
}

func (t transaction) haltIfLost(evidence *hushpb.Decision) {
	if ExposesLoss(t.Reader, t.head, evidence) {
		t.head.LostDecision = evidence
		t.head.HaltCount++
	}
}

// resumeAfterLoss adopts the decisions that other groups hold. The rounds between them get no
// second decision. Pending rounds are dropped: the entry sends the plans of undecided ones again.
func (t transaction) resumeAfterLoss(resume *hushpb.MailboxControlCommand_Resume) {
	if t.head.LostDecision == nil || resume.HaltCount != t.head.HaltCount {
		return
	}
	decisions := append(resume.Decisions, t.head.LostDecision)
	slices.SortStableFunc(decisions, func(a, b *hushpb.Decision) int { return cmp.Compare(a.Round, b.Round) })
	for _, decision := range decisions {
		if decision.Round > t.head.LastDecision.GetRound() {
			t.recordDecision(decision)
		}
	}
	t.head.LostDecision, t.head.AcceptedLossRound, t.head.PendingRounds = nil, t.head.LastDecision.Round, nil
	t.head.DecidedOpens = nil // The new partition map does not know their owners.
	t.DeleteRange([]byte{stagedHintTable}, []byte{stagedHintTable + 1})
	t.settleAnswers(0, t.head.LastDecision.Round, false)
	t.head.PartitionMap = &hushpb.PartitionMap{
		Version: max(t.head.PartitionMap.GetVersion(), resume.PartitionMap.Version),
		Owners:  resume.PartitionMap.Owners,
	}
	t.setMigration(nil)
}
