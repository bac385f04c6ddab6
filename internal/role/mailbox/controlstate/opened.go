package controlstate

import (
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/replica/kv"
	"hushmarket.example/hush/internal/role/mailbox/partitionmap"
)

// decidedOpenCount is how many decided rounds can still be published. The partition map must know their owners.
const decidedOpenCount = 8

const _ uint = handoverDecisionCount - decidedOpenCount

// retainOpen keeps the Open of a round that has just been decided, for publishers that are late.
func (t transaction) retainOpen(open *Open) {
	if open.PaddingLevel != 0 {
		t.head.DecidedOpens = append(t.head.DecidedOpens[max(len(t.head.DecidedOpens)+1-decidedOpenCount, 0):], open)
	}
}

func (t transaction) recordStager(report *hushpb.StagedReport) {
	if report.NodeName == "" {
		return
	}
	if t.head.StagerNames == nil {
		t.head.StagerNames = map[uint32]string{}
	}
	t.head.StagerNames[report.Shard] = report.NodeName
}

// HasDecidedBefore reports whether round can no longer be opened, and every earlier opened round is decided.
func HasDecidedBefore(head *Head, round uint64) bool {
	return GetLastOpenedRound(head) >= round && (len(head.PendingRounds) == 0 || head.PendingRounds[0].Open.Plan.Round >= round)
}

// DescribeRound returns what is needed to publish a round for which HasDecidedBefore holds.
// It returns nil if the round has aborted, is too old or was never opened.
func DescribeRound(reader *kv.Reader, head *Head, request *hushpb.GetOpenedRoundRequest) *hushpb.OpenedRound {
	owners := partitionmap.GetOwners(head.PartitionMap, request.Round)
	partitions := owners.SelectPartitions(request.GetShard())
	opened := &hushpb.OpenedRound{Shards: owners.ListShards(), AddressPartitions: partitions[:], PartitionMapVersion: head.PartitionMap.GetVersion()}
	for _, shard := range opened.Shards {
		opened.StagerNames = append(opened.StagerNames, head.StagerNames[shard])
	}
	if pending := head.PendingRounds; len(pending) > 0 && pending[0].Open.Plan.Round == request.Round {
		opened.Open, opened.PreviousDecision = pending[0].Open, head.LastDecision
		if request.Shard != nil {
			opened.Answers = listAnswers(reader, pending[0], partitions, false)
		}
	}
	for _, open := range head.DecidedOpens {
		if open.Plan.Round != request.Round {
			continue
		}
		if decision := loadDecision(reader, request.Round); decision.Committed {
			opened.Open, opened.PreviousDecision, opened.IsCommitted = open, loadDecision(reader, decision.PreviousRound), true
		}
	}
	if opened.Open.GetPaddingLevel() == 0 {
		return nil
	}
	return opened
}

// loadDecision returns the zero decision for a round that has none.
func loadDecision(reader *kv.Reader, round uint64) *hushpb.Decision {
	decision := new(hushpb.Decision)
	reader.GetMessage(kv.BuildKey(decisionTable, round), decision)
	return decision
}
