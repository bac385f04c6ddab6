package bench

import (
	"cmp"
	"context"
	"errors"
	"path/filepath"
	"time"

	"google.golang.org/protobuf/proto"

	"hushmarket.example/hush/internal/bench/impairment"
	"hushmarket.example/hush/internal/bench/workload"
	"hushmarket.example/hush/internal/deploy/localcluster"
	"hushmarket.example/hush/internal/deploy/provision"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
)

const (
	clusterStartTimeout = 2 * time.Minute
	firstSitePort       = 7400
)

// StartCluster creates the workload's cluster in rootDirectory, and waits until rounds commit. Its
// nodes exit with this process, at the latest.
func StartCluster(ctx context.Context, rootDirectory string, load *workload.Workload) (*localcluster.Cluster, error) {
	cluster, err := localcluster.Create(rootDirectory, describeNetwork(load), localcluster.Options{Attached: true})
	if err != nil {
		return nil, err
	}
	if len(load.Faults)+len(load.RandomFaults.Kinds)+load.Network.Sites > 0 {
		if err := impairment.NewFile(filepath.Dir(cluster.GetLogPath(""))).Create(); err != nil {
			return nil, err
		}
	}
	ctx, cancel := context.WithTimeout(ctx, clusterStartTimeout)
	defer cancel()
	if err = cluster.Start(); err == nil {
		err = cluster.WaitReady(ctx)
	}
	if err != nil {
		return nil, errors.Join(err, cluster.Stop())
	}
	return cluster, nil
}

func describeNetwork(load *workload.Workload) provision.TestNetwork {
	parameters := directory.NewDefaultParameters()
	proto.Merge(parameters, &hushpb.Parameters{ // Merge skips the fields that are zero.
		RoundIntervalMs: uint32(time.Duration(load.Cluster.RoundInterval).Milliseconds()),
		MaxRoundSize:    load.Cluster.MaxRoundSize,
		RecordBodySize:  load.Cluster.RecordBodySize,
		RecordsPerReply: load.Cluster.RecordsPerReply,
		CommitmentBatch: load.Cluster.CommitmentBatch,
		ForegroundSlots: load.Cluster.ForegroundSlots,
		EpochRounds:     load.Cluster.EpochRounds,
		OnionKeyRounds:  load.Cluster.OnionKeyRounds,
	})
	allocate := provision.AllocateLoopback
	if load.Network.Sites > 0 {
		allocate = provision.NewHostAllocator(load.Network.BuildConfig().ListHosts(), firstSitePort)
	}
	return provision.TestNetwork{
		Allocate:    allocate,
		Parameters:  parameters,
		EnablePprof: true,
		Shape: provision.Shape{
			EntryShardCount:   load.Cluster.EntryShards,
			MailboxShardCount: load.Cluster.MailboxShards,
			PartitionCount:    load.Cluster.Partitions,
			ExtraWorkerCount:  load.Cluster.ExtraWorkers,
			ShareWorkerCount:  load.Cluster.ShareWorkers,
			FrontCount:        load.Cluster.Fronts,
			DedicatedControl:  load.Cluster.DedicatedControl,
			RoundCapacity:     load.Cluster.RoundCapacity,
			ActiveMemberCount: cmp.Or(load.Cluster.ActiveMembers, uint64(load.Members.Count+load.Phones.Count)),
		},
	}
}
