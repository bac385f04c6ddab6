package operatorcli

import (
	"github.com/spf13/pflag"

	"hushmarket.example/hush/internal/deploy/provision"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
)

func addShapeFlags(flags *pflag.FlagSet, shape *provision.Shape) {
	flags.IntVar(&shape.ControlCount, "control-replicas", 3, "`count` of control replicas of each operator; 1 replicates nothing, for trials on a small machine")
	flags.BoolVar(&shape.DedicatedControl, "dedicated-control", false, "keep shards and mixing off the control replicas; needs --extra-workers")
	flags.IntVar(&shape.ExtraWorkerCount, "extra-workers", 0, "`count` of nodes of each hop that only mix")
	flags.IntVar(&shape.ShareWorkerCount, "share-workers", 0, "`count` of nodes of each of hops 2 to 4 that only serve live reads (default: the mix workers serve them)")
	flags.IntVar(&shape.FrontCount, "fronts", 0, "`count` of nodes of hop 1 that only serve live reads (default: the entry shards' replicas serve them)")
	flags.IntVar(&shape.EntryShardCount, "entry-shards", 1, "`count` of entry shards, with 3 replicas each")
	flags.IntVar(&shape.MailboxShardCount, "mailbox-shards", 1, "`count` of mailbox shards, with 3 replicas each")
	flags.Uint32Var(&shape.PartitionCount, "partitions", 1, "`count` of mix partitions of each round")
	flags.Uint32Var(&shape.RoundCapacity, "round-capacity", 0, "most `onions` admitted to one round (default: the maximum round size)")
	flags.Uint64Var(&shape.ActiveMemberCount, "active-members", 0, "`count` of daily active members, which sets the number of buckets")
}

// addParameterFlags returns the parameters that the flags set.
func addParameterFlags(flags *pflag.FlagSet) *hushpb.Parameters {
	p := directory.NewDefaultParameters()
	flags.Uint32Var(&p.RoundIntervalMs, "round-interval-ms", p.RoundIntervalMs, "`milliseconds` between rounds")
	flags.Uint32Var(&p.RoundTimeoutMs, "round-timeout-ms", p.RoundTimeoutMs, "`milliseconds` after which an undecided round aborts")
	flags.Uint32Var(&p.MaxRoundSize, "max-round-size", p.MaxRoundSize, "most `onions` in one round")
	flags.Uint32Var(&p.RecordBodySize, "record-body-size", p.RecordBodySize, "`bytes` in the body of one record")
	flags.Uint32Var(&p.RecordsPerReply, "records-per-reply", p.RecordsPerReply, "`records` in one reply")
	flags.Uint32Var(&p.ForegroundSlots, "foreground-slots", p.ForegroundSlots, "`onions` of a foreground member in each round")
	flags.Uint32Var(&p.CommitmentBatch, "commitment-batch", p.CommitmentBatch, "`onions` under one signature of a hop")
	flags.Uint64Var(&p.EpochRounds, "epoch-rounds", p.EpochRounds, "`rounds` under one franking key (default: those of 24 onion keys)")
	flags.Uint64Var(&p.OnionKeyRounds, "onion-key-rounds", p.OnionKeyRounds, "`rounds` under one onion key (default: those of an hour)")
	return p
}

func newTestNetworkFlags(network *provision.TestNetwork) *pflag.FlagSet {
	flags := pflag.NewFlagSet("network", pflag.ContinueOnError)
	flags.SortFlags = false
	addShapeFlags(flags, &network.Shape)
	network.Parameters = addParameterFlags(flags)
	flags.BoolVar(&network.EnablePprof, "pprof", false, "serve /debug/pprof/ on each admin endpoint")
	return flags
}
