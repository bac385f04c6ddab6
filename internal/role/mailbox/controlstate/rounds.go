package controlstate

import (
	"bytes"
	"encoding/binary"
	"slices"

	"google.golang.org/protobuf/proto"

	"hushmarket.example/hush/internal/dataflow"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/replica/kv"
	"hushmarket.example/hush/internal/role/mailbox/partitionmap"
)

// GetLastOpenedRound returns the newest round that is pending or decided, or 0.
func GetLastOpenedRound(head *Head) uint64 {
	if count := len(head.PendingRounds); count > 0 {
		return head.PendingRounds[count-1].Open.Plan.Round
	}
	return head.LastDecision.GetRound()
}

// ListDecisions returns up to maxCount retained decisions after afterRound, in order.
func ListDecisions(reader *kv.Reader, afterRound uint64, maxCount int) (decisions []*hushpb.Decision) {
	for _, loadValue := range reader.Scan(kv.BuildKey(decisionTable, afterRound, []byte{0}), []byte{decisionTable + 1}) {
		decision := new(hushpb.Decision)
		reader.SetError(proto.Unmarshal(loadValue(), decision))
		if decisions = append(decisions, decision); len(decisions) == maxCount {
			break
		}
	}
	return decisions
}

func (t transaction) findPendingRound(round uint64) *PendingRound {
	for _, pending := range t.head.PendingRounds {
		if pending.Open.Plan.Round == round {
			return pending
		}
	}
	return nil
}

func (t transaction) openRound(open *hushpb.MailboxControlCommand_Open) {
	lastOpenedRound := GetLastOpenedRound(t.head)
	if open.Plan.Round <= lastOpenedRound {
		return
	}
	if open.TopologyVersion >= t.head.TopologyVersion {
		t.head.TopologyVersion = open.TopologyVersion
		t.planMigration(open.ActiveShards)
	}
	pending := &PendingRound{Open: open, FirstAnswerRound: lastOpenedRound + 1, Aborted: open.Invalid}
	t.assignAnswers(pending)
	t.head.PendingRounds = append(t.head.PendingRounds, pending)
	t.decideRounds()
}

func (t transaction) recordStaged(report *hushpb.StagedReport) {
	pending := t.findPendingRound(report.Round)
	if pending == nil || slices.Contains(pending.StagedShards, report.Shard) {
		return
	}
	owners, planDigest := partitionmap.GetOwners(t.head.PartitionMap, report.Round), dataflow.HashPlan(pending.Open.Plan)
	if !slices.Contains(owners, report.Shard) || !bytes.Equal(report.PlanDigest, planDigest[:]) ||
		!bytes.Equal(report.AddressPartitions, owners.SelectPartitions(report.Shard)[:]) {
		return
	}
	if report.Refused {
		t.abortRound(report.Round)
		return
	}
	if t.stageTokens(report); report.TokenPart != 0 {
		return
	}
	pending.StagedShards = append(pending.StagedShards, report.Shard)
	t.recordStager(report)
	t.recordLoss(report)
	if len(report.Hints) > 0 {
		t.Set(kv.BuildKey(stagedHintTable, report.Round, binary.BigEndian.AppendUint32(nil, report.Shard)), report.Hints)
	}
	t.decideRounds()
}

func (t transaction) abortRound(round uint64) {
	if pending := t.findPendingRound(round); pending != nil {
		pending.Aborted = true
		t.decideRounds()
	}
}

// decideRounds decides the oldest pending rounds, as far as their outcomes are known. A round that
// every shard has staged commits, even if it timed out while it waited for an earlier round.
func (t transaction) decideRounds() {
	for len(t.head.PendingRounds) > 0 {
		pending := t.head.PendingRounds[0]
		decision := &hushpb.Decision{Round: pending.Open.Plan.Round, PreviousRound: t.head.LastDecision.GetRound()}
		if shards := partitionmap.GetOwners(t.head.PartitionMap, decision.Round).ListShards(); len(pending.StagedShards) == len(shards) {
			decision.Committed, decision.MailboxShards = true, shards
		} else if !pending.Aborted {
			return
		}
		t.head.PendingRounds = t.head.PendingRounds[1:]
		t.recordDecision(decision)
		t.retainOpen(pending.Open)
		t.settleAnswers(scanAnswers(t.Reader, pending), decision.Committed)
		hints, tokens := t.takeStaged(stagedHintTable, decision.Round), t.takeStaged(stagedTokenTable, decision.Round)
		if decision.Committed {
			t.storeTokens(decision, pending.Open, tokens)
			t.storeHints(decision, pending.Open, hints)
			t.recordOutage(decision, pending.Open)
			t.finishMigration()
			t.eraseExpired(decision.Round)
		}
		t.storeDigestSlice()
	}
}

func (t transaction) recordDecision(decision *hushpb.Decision) {
	t.head.LastDecision = decision
	t.Set(kv.BuildKey(decisionTable, decision.Round), hushpb.Marshal(decision))
	if t.head.FirstCommittedRounds == nil {
		t.head.FirstCommittedRounds = map[uint32]uint64{}
	}
	for _, shard := range decision.MailboxShards {
		if t.head.FirstCommittedRounds[shard] == 0 {
			t.head.FirstCommittedRounds[shard] = decision.Round
		}
	}
}

// eraseExpired erases whole segments that are past retention. No clock is needed (invariant I9):
// every hop and this group have each checked that committedRound is not in the future.
func (t transaction) eraseExpired(committedRound uint64) {
	segment := (committedRound - min(committedRound, t.RetentionRounds)) / SegmentRounds
	if segment*SegmentRounds > t.head.FirstRetainedRound {
		t.head.FirstRetainedRound = segment * SegmentRounds
		t.DeleteRange([]byte{decisionTable}, kv.BuildKey(decisionTable, t.head.FirstRetainedRound))
		t.DeleteRange([]byte{indexTable}, kv.BuildKey(indexTable, segment))
		t.eraseExpiredDigests()
		for len(t.head.DirectoryChanges) > 1 && t.head.DirectoryChanges[1].FirstRound <= t.head.FirstRetainedRound {
			t.head.DirectoryChanges = t.head.DirectoryChanges[1:]
		}
	}
}
