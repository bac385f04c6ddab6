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

// recordLoss lists the losses in the report of a pending round, so no round commits before members can learn of them.
func (t transaction) recordLoss(report *hushpb.StagedReport) {
	for _, loss := range append(report.Losses, report.Loss) {
		t.announceLoss(loss, report.Round)
	}
}

// announceLoss lists loss, which may be nil, in the indexes of announcedRound, unless a listed loss contains it.
func (t transaction) announceLoss(loss *hushpb.AcceptedLoss, announcedRound uint64) {
	isErased := func(loss *hushpb.AcceptedLoss) bool { return loss.LastRound < t.head.FirstRetainedRound }
	t.head.Losses = slices.DeleteFunc(t.head.Losses, isErased)
	if needsAnnouncement(t.head, loss) {
		t.head.Losses = append(t.head.Losses, copyLoss(loss, announcedRound))
	}
}

func needsAnnouncement(head *Head, loss *hushpb.AcceptedLoss) bool {
	if loss == nil || loss.LastRound < head.FirstRetainedRound {
		return false
	}
	return !slices.ContainsFunc(head.Losses, func(listed *hushpb.AcceptedLoss) bool {
		return listed.FirstRound <= loss.FirstRound && loss.LastRound <= listed.LastRound && (loss.IsChunksOnly || !listed.IsChunksOnly)
	})
}

func copyLoss(loss *hushpb.AcceptedLoss, announcedRound uint64) *hushpb.AcceptedLoss {
	return &hushpb.AcceptedLoss{
		FirstRound: loss.FirstRound, LastRound: loss.LastRound, AnnouncedRound: announcedRound, IsChunksOnly: loss.IsChunksOnly,
	}
}

// listLosses returns the losses that were announced from firstRound to lastRound. An announcement moves to the next
// round that has a decision: after a restore of every server, members may have passed the skipped rounds before that.
func listLosses(reader *kv.Reader, head *Head, firstRound, lastRound uint64) (losses []*hushpb.AcceptedLoss) {
	for _, loss := range head.Losses {
		if loss.AnnouncedRound < head.FirstRetainedRound || loss.AnnouncedRound > lastRound {
			continue
		}
		if next := ListDecisions(reader, loss.AnnouncedRound-1, 1); len(next) > 0 && firstRound <= next[0].Round && next[0].Round <= lastRound {
			losses = append(losses, copyLoss(loss, next[0].Round))
		}
	}
	return losses
}

// resumeAfterLoss adopts the decisions that other groups hold. The rounds between them get no
// second decision. Pending rounds are dropped: the entry sends the plans of undecided ones again.
func (t transaction) resumeAfterLoss(resume *hushpb.MailboxControlCommand_Resume) {
	if t.head.LostDecision == nil || resume.HaltCount != t.head.HaltCount {
		return
	}
	decisions := append(resume.Decisions, t.head.LostDecision)
	loss := &hushpb.AcceptedLoss{FirstRound: t.findFirstLostRound(decisions)}
	slices.SortStableFunc(decisions, func(a, b *hushpb.Decision) int { return cmp.Compare(a.Round, b.Round) })
	for _, decision := range decisions {
		if decision.Round > t.head.LastDecision.GetRound() {
			t.recordDecision(decision)
		}
	}
	t.head.LostDecision, t.head.AcceptedLossRound, t.head.PendingRounds = nil, t.head.LastDecision.Round, nil
	t.head.DecidedOpens = nil // The new partition map does not know their owners.
	t.DeleteRange([]byte{stagedHintTable}, []byte{stagedHintTable + 1})
	t.DeleteRange([]byte{stagedTokenTable}, []byte{stagedTokenTable + 1})
	t.settleAnswers(t.Scan([]byte{answerTable}, kv.BuildKey(answerTable, t.head.LastDecision.Round+1)), false)
	t.head.NextAnswerKey = nil
	t.head.PartitionMap = &hushpb.PartitionMap{
		Version: max(t.head.PartitionMap.GetVersion(), resume.PartitionMap.Version),
		Owners:  resume.PartitionMap.Owners,
	}
	t.setMigration(nil)
	if resume.LastLostRound != 0 {
		// No reader finds a record whose hint is lost, even if its shard is intact.
		loss.LastRound, t.head.PartitionMap.IsRecovered = max(resume.LastLostRound, t.head.LastDecision.Round), true
		t.announceLoss(loss, loss.LastRound+1)
	}
	t.announceUnrecordedHandovers()
}

// findFirstLostRound returns the first round whose hints may be lost. That is unknown, and so 1, if the group has
// contradicted one of the other groups' decisions, because it has then decided rounds since its rollback.
func (t transaction) findFirstLostRound(evidence []*hushpb.Decision) uint64 {
	for _, decision := range evidence {
		isRetained := max(t.head.AcceptedLossRound+1, t.head.FirstRetainedRound) <= decision.Round && decision.Round <= t.head.LastDecision.GetRound()
		if isRetained && !proto.Equal(loadDecision(t.Reader, decision.Round), decision) {
			return 1
		}
	}
	return t.head.LastDecision.GetRound() + 1
}
