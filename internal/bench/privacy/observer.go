package privacy

import (
	"bytes"
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"

	"hushmarket.example/hush/internal/base/notify"
	"hushmarket.example/hush/internal/dataflow"
	"hushmarket.example/hush/internal/deploy/localcluster"
	"hushmarket.example/hush/internal/deploy/provision"
	"hushmarket.example/hush/internal/net/transport"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/protocol/hushrpc"
	"hushmarket.example/hush/onion"
)

const (
	// scanPeriodRounds is how often the inputs of hops 2 to 5 are fetched and scanned.
	scanPeriodRounds = 16
	// maxPendingRoundCount bounds the rounds that are being fetched or await the recorder.
	maxPendingRoundCount = 8
)

// observer reads a test cluster through the ordinary services, as a node of each operator could.
type observer struct {
	cluster *localcluster.Cluster
	pools   map[directory.Operator]*transport.Pool
	engines map[directory.Operator]*dataflow.Engine
}

// observation is what the operators hold of one round.
type observation struct {
	round uint64
	// inputs holds the input partitions of each hop, and then those of the mailbox tier. Those of
	// hops 2 to 5 are nil unless isScanned.
	inputs    [directory.Mailbox][]dataflow.Part
	isScanned bool
	// isOverloaded means that the entry had divided every member's slot rate.
	isOverloaded bool
	// hintCounts is the size of each bucket's index.
	hintCounts []int
	// err is set if the round aborted or could not be fetched.
	err error
}

// newObserver returns an observer that must be closed, also with an error.
func newObserver(cluster *localcluster.Cluster) (*observer, error) {
	o := &observer{cluster, map[directory.Operator]*transport.Pool{}, map[directory.Operator]*dataflow.Engine{}}
	for operator := directory.Entry; operator <= directory.Mailbox; operator++ {
		config, err := provision.LoadNodeConfig(cluster.Deployment.GetNodeConfigPath(cluster.Store.Topology(operator).Control[0]))
		if err != nil {
			return o, err
		}
		files, err := config.LoadFiles()
		if err != nil {
			return o, err
		}
		o.pools[operator] = transport.NewPool(cluster.Store, files.Certificate)
		unusedServer := transport.NewServer(cluster.Store, files.Certificate)
		o.engines[operator] = dataflow.NewEngine("observer", operator, cluster.Store, unusedServer, o.pools[operator], prometheus.NewRegistry())
	}
	return o, nil
}

func (o *observer) close() {
	for _, pool := range o.pools {
		pool.Close()
	}
}

// followRounds sends, for each opened round in order, a channel that receives its observation.
func (o *observer) followRounds(ctx context.Context, pending chan<- chan *observation) error {
	var fetching sync.WaitGroup
	defer fetching.Wait()
	var afterRound, openedCount uint64
	return transport.Follow(ctx, o.pools[directory.Entry], transport.Subscription[hushpb.WatchPlansResponse]{
		ListNodes: func() []string { return o.cluster.Store.Topology(directory.Entry).Control },
		Open: func(ctx context.Context, connection grpc.ClientConnInterface) (grpc.ServerStreamingClient[hushpb.WatchPlansResponse], error) {
			return hushrpc.NewEntryRoundsClient(connection).WatchPlans(ctx, &hushpb.WatchPlansRequest{AfterRound: afterRound})
		},
		Handle: func(response *hushpb.WatchPlansResponse) error {
			if response.Plan == nil {
				return nil
			}
			observed, done := &observation{round: response.Plan.Round, isScanned: openedCount%scanPeriodRounds == 0}, make(chan *observation, 1)
			observed.isOverloaded = response.SlotAllowance < directory.MaxSlotAllowance
			afterRound, openedCount = observed.round, openedCount+1
			fetching.Go(func() {
				observed.err = o.fetchRound(ctx, response.Plan, observed)
				done <- observed
			})
			select {
			case pending <- done:
			case <-ctx.Done():
			}
			return ctx.Err()
		},
		IdleTimeout: o.cluster.Network.RoundTimeout,
	})
}

func (o *observer) fetchRound(ctx context.Context, plan *hushpb.RoundPlan, observed *observation) error {
	network := o.cluster.Network
	if err := notify.Sleep(ctx, time.Until(network.CloseTime(plan.Round))); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, 2*network.RoundTimeout)
	defer cancel()
	group, ctx := errgroup.WithContext(ctx)
	for operator := directory.Entry; operator <= directory.Mailbox; operator++ {
		if observed.isScanned || operator == directory.Entry || operator == directory.Mailbox {
			group.Go(func() (err error) {
				observed.inputs[operator-directory.Entry], err = o.fetchInput(ctx, plan, operator)
				return err
			})
		}
	}
	group.Go(func() (err error) {
		observed.hintCounts, err = o.fetchHintCounts(ctx, plan.Round)
		return err
	})
	return group.Wait()
}

func (o *observer) fetchInput(ctx context.Context, plan *hushpb.RoundPlan, operator directory.Operator) ([]dataflow.Part, error) {
	partCount := 1
	tasks, selector := dataflow.ListTasks(operator-1, dataflow.Shuffle, plan.PartitionCount), new(hushpb.Selector)
	switch operator {
	case directory.Entry:
		tasks = dataflow.ListTasks(directory.Entry, dataflow.Sealed, dataflow.CountInputPartitions(plan, directory.Entry))
		selector.Index = dataflow.ArrivalOrderPart
	case directory.Mailbox:
		tasks = dataflow.ListTasks(directory.Exit, dataflow.Peel, plan.PartitionCount)
		selector.AddressPartitions = bytes.Repeat([]byte{0xff}, len(dataflow.AddressPartitions{}))
	default:
		partCount = dataflow.CountSlices(plan.PartitionCount)
	}
	var input []dataflow.Part
	for range partCount {
		parts, err := o.engines[operator].FetchAll(ctx, plan, tasks, selector)
		if err != nil {
			return nil, err
		}
		input, selector = append(input, parts...), &hushpb.Selector{Index: selector.Index + 1}
	}
	return input, nil
}

// fetchHintCounts waits for the round's decision, and fails unless it is committed.
func (o *observer) fetchHintCounts(ctx context.Context, round uint64) ([]int, error) {
	response, err := transport.Call(ctx, o.pools[directory.Entry], o.cluster.Store.Topology(directory.Mailbox).Control,
		func(ctx context.Context, connection grpc.ClientConnInterface) (*hushpb.WatchDecisionsResponse, error) {
			stream, err := hushrpc.NewMailboxDecisionsClient(connection).WatchDecisions(ctx, &hushpb.WatchDecisionsRequest{AfterRound: round - 1, WithIndexes: true})
			if err != nil {
				return nil, err
			}
			return stream.Recv()
		})
	if err != nil {
		return nil, err
	}
	var decision hushpb.Decision
	if err := o.cluster.Network.Verify(directory.Mailbox, response.Decision, &decision); err != nil {
		return nil, err
	}
	if decision.Round != round || !decision.Committed {
		return nil, fmt.Errorf("round %d was not committed", round)
	}
	hintCounts := make([]int, len(response.Indexes))
	for bucket, signed := range response.Indexes {
		var index hushpb.Index
		if err := o.cluster.Network.Verify(directory.Mailbox, signed, &index); err != nil {
			return nil, err
		}
		hintCounts[bucket] = len(index.Hints) / onion.HintSize
	}
	return hintCounts, nil
}
