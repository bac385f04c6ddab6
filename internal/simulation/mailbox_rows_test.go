package simulation

import (
	"slices"

	"hushmarket.example/hush/internal/dataflow"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/protocol/live"
	"hushmarket.example/hush/internal/replica/kv"
	"hushmarket.example/hush/internal/role/mailbox/controlstate"
	"hushmarket.example/hush/internal/role/mailbox/mailboxtest"
	"hushmarket.example/hush/internal/role/mailbox/shardstate"
	"hushmarket.example/hush/onion"
)

// builtRows are the rows that one replica built for a round, whatever their buckets.
type builtRows struct {
	round      uint64
	partitions *dataflow.AddressPartitions
	rows       []live.Row
	isEarly    bool
}

// buildRows is mailbox.Shard.computeRows, for a recent round. It takes the replicas in turn, and so draws nothing from the schedule.
func (n *network) buildRows(shard *mailboxShard) {
	shard.rowStepCount++
	control, replica := n.mailboxControl.getReplica(shard.rowStepCount%replicaCount), shard.getReplica(shard.rowStepCount/replicaCount%replicaCount)
	for _, round := range n.rounds[max(n.decidedCount-1, 0):] {
		number := round.plan.Round
		if round.exitOutput == nil || !controlstate.HasDecidedBefore(control.Head, number) {
			continue
		}
		opened := mailboxtest.ReadState(control, func(reader *kv.Reader) *hushpb.OpenedRound {
			return controlstate.DescribeRound(reader, control.Head, &hushpb.GetOpenedRoundRequest{Round: number, Shard: &shard.config.Shard})
		})
		isEarly := replica.Head.LastDecision.GetRound() < number
		if !slices.Contains(opened.GetShards(), shard.config.Shard) || !shard.config.CanBuildRows(replica.Head, opened) ||
			!isEarly && shardstate.FindRound(replica.Head.CommittedRounds, number) == nil {
			continue
		}
		input := n.selectInput(shard, n.listOperations(round), opened.AddressPartitions)
		var indexes []int
		for index, operation := range input.Operations {
			if operation.Kind == onion.OperationWrite && operation.Bucket != onion.BucketNone {
				indexes = append(indexes, index)
			}
		}
		built := builtRows{round: number, partitions: (*dataflow.AddressPartitions)(opened.AddressPartitions), isEarly: isEarly}
		for _, row := range mailboxtest.ReadState(replica, func(reader *kv.Reader) []*live.Row {
			return shard.config.BuildRows(reader, replica.Head, opened, input, indexes)
		}) {
			if row != nil {
				built.rows = append(built.rows, *row)
			}
		}
		shard.uncheckedRows = append(shard.uncheckedRows, built)
	}
	shard.uncheckedRows = slices.DeleteFunc(shard.uncheckedRows, func(built builtRows) bool { return n.checkRows(shard, built) })
}

// checkRows compares rows with the records that their round committed, once the shard has applied it.
func (n *network) checkRows(shard *mailboxShard, built builtRows) (isSettled bool) {
	if isSettled = n.findRoundIndex(built.round) < shard.checkedCount; isSettled && n.getRound(built.round).decision.Committed {
		n.model.CheckRows(built.round, built.rows, func(expected mailboxtest.ExpectedRow) bool {
			return expected.Bucket != onion.BucketNone && built.partitions.Contains(dataflow.AddressPartitionOf(expected.Address))
		})
		if built.isEarly {
			n.counts["rows built before their commit"] += len(built.rows)
		} else {
			n.counts["rows built after their commit"] += len(built.rows)
		}
	}
	return isSettled
}
