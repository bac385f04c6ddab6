package shardstate

import (
	"bytes"
	"slices"

	"hushmarket.example/hush/internal/hushpb"
	"hushmarket.example/hush/internal/mailbox/kv"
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
	for _, record := range stage.Records {
		t.Set(buildRecordKey(address(record.Address), link{round: number, writeID: writeID(record.WriteId)}), record.Value)
	}
}

// applyDecisions halts at a committed round that the shard lacks: all of its replicas lost data.
func (t transaction) applyDecisions(decide *hushpb.MailboxShardCommand_Decide) {
	for _, decision := range decide.Decisions {
		if decision.Round <= t.head.LastDecision.GetRound() {
			continue
		}
		if decision.PreviousRound > t.head.LastDecision.GetRound() && decision.Round <= decide.AcceptedLossRound {
			t.head.LastLossRound = decision.PreviousRound // Control has lost the decisions in between.
		}
		if slices.Contains(decision.MailboxShards, t.Shard) {
			switch round := FindRound(t.head.StagedRounds, decision.Round); {
			case isComplete(round):
				t.commitRound(round)
			case decision.Round <= decide.AcceptedLossRound:
				t.dropResults(decision.Round)
				t.head.LastLossRound = decision.Round
			default:
				t.head.LostRound = decision.Round
				return
			}
		}
		t.discardStagedRounds(func(round *Round) bool { return round.Round <= decision.Round })
		t.head.LastDecision, t.head.LostRound = decision, 0
	}
}

func (t transaction) discardStagedRounds(isDiscarded func(*Round) bool) {
	for _, round := range t.head.StagedRounds {
		if isDiscarded(round) {
			t.DeleteRange(kv.BuildKey(recordTable, round.Round), kv.BuildKey(recordTable, round.Round+1))
		}
	}
	t.head.StagedRounds = slices.DeleteFunc(t.head.StagedRounds, isDiscarded)
}

// dropResults stops serving the results of lastRound and earlier rounds.
func (t transaction) dropResults(lastRound uint64) {
	t.head.FirstResultRound = lastRound + 1
	t.head.CommittedRounds = slices.DeleteFunc(t.head.CommittedRounds, func(round *Round) bool { return round.Round <= lastRound })
}

// mailboxUpdate holds one mailbox's staged writes of a round, by ascending write ID.
type mailboxUpdate struct {
	mailbox address
	extent  extent
	writes  []stagedWrite
}

type stagedWrite struct {
	location      link
	fragmentCount uint64
	writeIndexes  []uint64
	isDuplicate   bool
}

// commitRound links the staged records. The lookups, which may go to disk, run in parallel.
func (t transaction) commitRound(round *Round) {
	updates := t.listUpdates(round.Round)
	kv.RunParallel(t.Reader, updates, func(reader *kv.Reader, updates []*mailboxUpdate) {
		for _, update := range updates {
			if update.extent = loadExtent(reader, update.mailbox); update.extent.end == 0 {
				continue
			}
			view := t.newView(reader, update.mailbox, update.extent, round.Round)
			for index := range update.writes {
				write := &update.writes[index]
				write.writeIndexes = loadWriteIndexes(reader, update.mailbox, write.location.writeID)
				_, write.isDuplicate = view.findVisible(write.writeIndexes)
			}
		}
	})
	var lossRound uint64
	if round.Round <= t.head.LastLossRound+t.AddressRounds {
		lossRound = t.head.LastLossRound
	}
	var candidates []*reportCandidate
	for _, update := range updates {
		for _, write := range update.writes {
			if write.isDuplicate {
				t.Delete(buildRecordKey(update.mailbox, write.location))
				continue
			}
			write.location.lossRound = max(lossRound, update.extent.lossRound)
			t.appendLink(update.mailbox, &update.extent, write.location, write.writeIndexes)
			if update.extent.first == 0 && update.extent.end == write.fragmentCount {
				candidates = append(candidates, &reportCandidate{mailbox: update.mailbox, fragmentCount: write.fragmentCount})
			}
		}
		t.storeExtent(update.mailbox, update.extent)
	}
	t.assembleReports(round.Round, candidates)

	t.head.StagedRounds = slices.DeleteFunc(t.head.StagedRounds, func(staged *Round) bool { return staged == round })
	round.StagedChunks = nil
	if t.head.CommittedRounds = append(t.head.CommittedRounds, round); len(t.head.CommittedRounds) > ResultRoundCount {
		t.dropResults(t.head.CommittedRounds[0].Round)
	}
}

func (t transaction) listUpdates(round uint64) (updates []*mailboxUpdate) {
	var update *mailboxUpdate
	for key, loadValue := range t.Scan(kv.BuildKey(recordTable, round), kv.BuildKey(recordTable, round+1)) {
		mailbox, location := parseRecordKey(key)
		if update == nil || update.mailbox != mailbox {
			update = &mailboxUpdate{mailbox: mailbox}
			updates = append(updates, update)
		}
		if value := loadValue(); value != nil {
			update.writes = append(update.writes, stagedWrite{location: location, fragmentCount: uint64(value[fragmentCountOffset])})
		}
	}
	return updates
}
