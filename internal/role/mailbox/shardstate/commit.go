package shardstate

import (
	"bytes"
	"slices"

	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/replica/kv"
)

// ResultRoundCount is how many of the latest committed rounds have results.
const ResultRoundCount = 32

// FindRound returns the numbered element of rounds, or nil.
func FindRound(rounds []*Round, number uint64) *Round {
	for _, round := range rounds {
		if round.Round == number {
			return round
		}
	}
	return nil
}

// isComplete reports whether every chunk of round, which may be nil, is stored.
func isComplete(round *Round) bool {
	return round != nil && len(round.StagedChunks) == int(round.ChunkCount)
}

// hasSameContent reports whether two descriptions of one round match.
func hasSameContent(a, b *Round) bool {
	return bytes.Equal(a.PlanDigest, b.PlanDigest) && bytes.Equal(a.AddressPartitions, b.AddressPartitions) &&
		bytes.Equal(a.KeyDigest, b.KeyDigest) && a.ChunkCount == b.ChunkCount
}

// HasStaged reports whether all chunks of exactly this round are staged.
func HasStaged(head *Head, expected *Round) bool {
	round := FindRound(head.StagedRounds, expected.Round)
	return isComplete(round) && hasSameContent(round, expected)
}

func (t transaction) stageChunk(stage *hushpb.MailboxShardCommand_Stage) {
	number := stage.Round.Round
	if t.head.LostRound != 0 || number <= t.head.LastDecision.GetRound() || t.IsImportPending(t.head, number) {
		return
	}
	round := FindRound(t.head.StagedRounds, number)
	if round == nil {
		round = stage.Round
		t.head.StagedRounds = append(t.head.StagedRounds, round)
	}
	if !hasSameContent(round, stage.Round) || slices.Contains(round.StagedChunks, stage.ChunkIndex) {
		return
	}
	round.StagedChunks = append(round.StagedChunks, stage.ChunkIndex)
	t.storeBatch(number, uint64(stage.ChunkIndex), stage.Records)
}

// applyDecisions halts at a committed round that the shard lacks: all of its replicas lost data.
func (t transaction) applyDecisions(decide *hushpb.MailboxShardCommand_Decide) {
	for _, decision := range decide.Decisions {
		if decision.Round <= t.head.LastDecision.GetRound() {
			continue
		}
		precedesControlLoss := t.head.LastDecision != nil && t.head.LastDecision.Round < decide.ControlLossRound
		if decision.PreviousRound > t.head.LastDecision.GetRound() && (precedesControlLoss || decision.Round <= decide.AcceptedLossRound) {
			t.recordSkippedRounds(decision.PreviousRound) // Control has lost the decisions in between.
		}
		if slices.Contains(decision.MailboxShards, t.Shard) {
			switch round := FindRound(t.head.StagedRounds, decision.Round); {
			case isComplete(round):
				t.commitRound(round)
			case decision.Round <= decide.AcceptedLossRound:
				if t.version < lossListVersion {
					t.extendLoss(decision.Round)
				}
				t.recordSkippedRounds(decision.Round)
				t.dropResults(decision.Round)
			default:
				t.head.LostRound = decision.Round
				return
			}
		}
		t.discardStagedRounds(func(round *Round) bool { return round.Round <= decision.Round })
		t.head.LastDecision, t.head.LostRound = decision, 0
	}
}

// extendLoss adds a skipped round to Head.OwnLoss, or starts a new run if a commit has followed that one.
func (t transaction) extendLoss(round uint64) {
	if t.head.OwnLoss == nil || len(t.head.CommittedRounds) > 0 {
		t.head.OwnLoss = &hushpb.AcceptedLoss{FirstRound: round}
	}
	t.head.OwnLoss.LastRound = round
}

func (t transaction) discardStagedRounds(isDiscarded func(*Round) bool) {
	for _, round := range t.head.StagedRounds {
		if isDiscarded(round) {
			t.DeleteRange(kv.BuildKey(pageTable, round.Round), kv.BuildKey(pageTable, round.Round+1))
		}
	}
	t.head.StagedRounds = slices.DeleteFunc(t.head.StagedRounds, isDiscarded)
}

// dropResults stops serving the results of lastRound and earlier rounds.
func (t transaction) dropResults(lastRound uint64) {
	t.head.FirstResultRound = lastRound + 1
	t.head.CommittedRounds = slices.DeleteFunc(t.head.CommittedRounds, func(round *Round) bool { return round.Round <= lastRound })
}

func (t transaction) commitRound(round *Round) {
	t.holdReportsAfterOutage(round.Round)
	t.linkRecords(round.Round)
	t.head.StagedRounds = slices.DeleteFunc(t.head.StagedRounds, func(staged *Round) bool { return staged == round })
	round.StagedChunks = nil
	if t.head.CommittedRounds = append(t.head.CommittedRounds, round); len(t.head.CommittedRounds) > ResultRoundCount {
		t.dropResults(t.head.CommittedRounds[0].Round)
	}
}

// linkWrite gives a write of a committing round the next index of its mailbox, unless it is a duplicate. The
// commit and the round's rows both assign indexes here, from the state before the round.
func (c Config) linkWrite(m *mailbox, head *Head, write link) (isLinked bool) {
	if _, isDuplicate := c.findRecord(m, write.writeID, write.round); isDuplicate {
		return false
	}
	lossRound := head.LastLossRound
	if handoverRound := head.PartitionMap.GetMigration().GetHandoverRound(); handoverRound != 0 && write.round >= handoverRound {
		lossRound = max(lossRound, head.ImportedLossRound)
	}
	if write.lossRound = m.getLastLink().lossRound; write.round <= lossRound+c.AddressRounds {
		write.lossRound = max(write.lossRound, lossRound)
	}
	m.appendLink(write)
	return true
}

// linkRecords links a round's staged records, except duplicates, and copies the reports that they complete to the intake.
func (t transaction) linkRecords(round uint64) {
	var writes []*change
	for key, loadPage := range t.Scan(kv.BuildKey(pageTable, round), kv.BuildKey(pageTable, round+1)) {
		for location, staged := range t.parsePage(key, loadPage()) {
			writes = append(writes, &change{address: staged.getAddress(), link: link{position: location, writeID: staged.getWriteID()}, fragmentCount: staged.getFragmentCount()})
		}
	}
	t.updateMailboxes(writes, func(m *mailbox, write *change) {
		if t.linkWrite(m, t.head, write.link) && m.first == 0 && m.end == write.fragmentCount {
			write.report = t.assembleReport(m)
		}
	})
	for _, write := range writes {
		if write.report != nil {
			t.Set(buildReportKey(round, write.address, round), write.report)
		}
	}
}
