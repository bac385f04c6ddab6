package mailbox_test

import (
	"bytes"
	"context"
	"math/rand/v2"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	"hushmarket.example/hush/internal/base/notify"
	"hushmarket.example/hush/internal/dataflow"
	"hushmarket.example/hush/internal/net/transport"
	"hushmarket.example/hush/internal/node/nodetest"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/protocol/hushrpc"
	"hushmarket.example/hush/internal/role"
	"hushmarket.example/hush/internal/role/mailbox/mailboxtest"
	"hushmarket.example/hush/internal/testutil"
)

// harness runs the real mailbox tier behind a fakeChain, one round at a time, and checks it against
// the model. Shard 1 shares its nodes with the control group.
type harness struct {
	*nodetest.Cluster
	*mailboxtest.Model
	tb     testing.TB
	ctx    context.Context
	chain  *fakeChain
	pauser *nodetest.Pauser
	random *rand.Rand

	bucketBits uint32
	// waitForSegments waits for those of the last opened round.
	waitForSegments func() (publishedRound, error)
	// roundKeys holds what the decision stream has released.
	roundKeys map[uint64][]byte

	round           uint64
	committedRounds map[uint64][]mailboxtest.Operation
}

func startHarness(t testing.TB, shardCount int) *harness {
	return startHarnessWithBuckets(t, shardCount, 2)
}

func startHarnessWithBuckets(t testing.TB, shardCount int, bucketBits uint32) *harness {
	parameters := directory.NewDefaultParameters()
	// Only a clock jump reaches this timeout, so a loaded machine aborts no round.
	parameters.RoundIntervalMs, parameters.RoundTimeoutMs = 50, 600_000
	chain := &fakeChain{environments: map[directory.Operator]*role.Environment{}}
	pauser := new(nodetest.Pauser)
	cluster := nodetest.Start(t, nodetest.Options{NewDialer: pauser.NewDialer, BuildRoles: chain.buildRoles, Parameters: parameters, ShardCount: shardCount, ReplicatedOperators: []directory.Operator{directory.Mailbox}})
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Minute)
	t.Cleanup(cancel)
	h := &harness{Cluster: cluster, tb: t, ctx: ctx, chain: chain, pauser: pauser, random: rand.New(rand.NewPCG(1, 2)), committedRounds: map[uint64][]mailboxtest.Operation{}}
	h.bucketBits, h.roundKeys = bucketBits, map[uint64][]byte{}
	h.Model = mailboxtest.NewModel(t, h.Network.OnionLayout, h.Network.CountRounds(directory.MessageLifetime), func(acknowledgement *hushpb.ReportAcknowledgement) []byte {
		return h.Network.Sign(h.IdentityKeys[directory.Mailbox], acknowledgement).Signature
	})
	h.publishDirectory(time.Now())
	h.WaitReady()
	return h
}

func callMailbox[T any](h *harness, caller directory.Operator, group role.Group, call func(context.Context, grpc.ClientConnInterface) (T, error)) T {
	h.tb.Helper()
	value, err := transport.Call(h.ctx, h.chain.getEnvironment(caller).Pool, h.listMembers(group), call)
	testutil.RequireNoError(h.tb, err)
	return value
}

func (h *harness) listMembers(group role.Group) []string {
	return group.ListMembers(h.Store.Topology(directory.Mailbox))
}

func (h *harness) updateTopology(update func(*hushpb.Topology)) {
	topology := proto.CloneOf(h.Store.Topology(directory.Mailbox).Topology)
	topology.Version++
	update(topology)
	h.PublishTopology(topology)
}

func (h *harness) newPeelHandler(operations []mailboxtest.Operation) dataflow.Handler {
	return func(_ context.Context, _ *hushpb.RoundPlan, partition uint32) (dataflow.Output, error) {
		return outputFunc(func(selector *hushpb.Selector) dataflow.Part {
			return h.SelectParts(operations, selector.AddressPartitions)[partition]
		}), nil
	}
}

// openRound publishes the next plan, and starts to fetch its segments.
func (h *harness) openRound(peel dataflow.Handler) *hushpb.RoundPlan {
	plan := h.publishPlan(peel)
	h.waitForSegments = h.startSegmentFetch(plan)
	return plan
}

func (h *harness) publishPlan(peel dataflow.Handler) *hushpb.RoundPlan {
	plan := &hushpb.RoundPlan{PreviousRound: h.round, PartitionCount: mailboxtest.ExitPartitionCount, EntryShards: []uint32{1}}
	h.round = max(h.round+1, h.chain.getEnvironment(directory.Entry).CurrentRound(), 2)
	plan.Round, plan.DirectorySerial = h.round, h.Network.EpochOf(h.round)+1
	h.chain.updateState(func() { h.chain.plan, h.chain.peel = plan, peel })
	return plan
}

// waitForDecision returns a round's decision and its indexes, and gives the decision to the entry.
func (h *harness) waitForDecision(plan *hushpb.RoundPlan, isCommitted bool) (*hushpb.Decision, []*hushpb.Signed) {
	h.tb.Helper()
	response := callMailbox(h, directory.Entry, role.ControlGroup, func(ctx context.Context, connection grpc.ClientConnInterface) (*hushpb.WatchDecisionsResponse, error) {
		stream, err := hushrpc.NewMailboxDecisionsClient(connection).WatchDecisions(ctx, &hushpb.WatchDecisionsRequest{AfterRound: plan.Round - 1, WithIndexes: true})
		if err != nil {
			return nil, err
		}
		return stream.Recv()
	})
	decision := new(hushpb.Decision)
	testutil.RequireNoError(h.tb, h.Network.Verify(directory.Mailbox, response.Decision, decision))
	if decision.Round != plan.Round || decision.PreviousRound != plan.PreviousRound || decision.Committed != isCommitted {
		h.tb.Fatalf("decision is %v for plan %v, expected committed to be %t", decision, plan, isCommitted)
	}
	if h.roundKeys[plan.Round] = response.RoundKey; (response.RoundKey != nil) != isCommitted {
		h.tb.Fatalf("decision %v has round key %x, expected one only with a commit", decision, response.RoundKey)
	}
	h.chain.updateState(func() { h.chain.plan, h.chain.lastDecision = nil, response.Decision })
	return decision, append(response.Indexes, response.BroadcastIndex)
}

func (h *harness) fetchResults(plan *hushpb.RoundPlan, shards ...uint32) (elements [][]byte, err error) {
	for _, shard := range shards {
		for partition := range uint32(mailboxtest.ExitPartitionCount) {
			task := dataflow.Task{Operator: directory.Mailbox, Stage: dataflow.Results, Partition: shard}
			part, err := h.chain.getWrapEngine(partition).Fetch(h.ctx, plan, task, &hushpb.Selector{Index: partition})
			if err != nil {
				return nil, err
			}
			elements = append(elements, part.Elements...)
		}
	}
	return elements, nil
}

// requireCommit waits for plan to commit, and checks its results, indexes and segments.
func (h *harness) requireCommit(plan *hushpb.RoundPlan, operations []mailboxtest.Operation, answers ...*hushpb.AnswerRecord) *hushpb.Decision {
	h.tb.Helper()
	decision, indexes := h.waitForDecision(plan, true)
	h.committedRounds[plan.Round] = operations
	h.CommitRound(plan.Round, answers, operations)
	elements, err := h.fetchResults(plan, decision.MailboxShards...)
	// Hop 4 retries the exit's task in the same way, for example until gossip has announced a new shard.
	for err != nil && !transport.IsFinal(err) && notify.Sleep(h.ctx, 50*time.Millisecond) == nil {
		elements, err = h.fetchResults(plan, decision.MailboxShards...)
	}
	testutil.RequireNoError(h.tb, err)
	if len(elements) != len(operations) || len(indexes) != 1<<h.bucketBits+1 {
		h.tb.Fatalf("round has %d results and %d indexes, expected %d and %d", len(elements), len(indexes), len(operations), 1<<h.bucketBits+1)
	}
	h.CheckResults(plan.Round, operations, elements)
	for _, signed := range indexes {
		h.checkSignedIndexes([]*hushpb.Signed{signed}, plan.PreviousRound+1, plan.Round)
	}
	published, err := h.waitForSegments()
	testutil.RequireNoError(h.tb, err)
	h.checkSegments(plan.Round, published, indexes)
	return decision
}

func (h *harness) checkSignedIndexes(indexes []*hushpb.Signed, nextRound, lastRound uint64) {
	for _, signed := range indexes {
		index := new(hushpb.Index)
		testutil.RequireNoError(h.tb, h.Network.Verify(directory.Mailbox, signed, index))
		if index.FirstRound != nextRound {
			h.tb.Fatalf("index starts at round %d, expected %d", index.FirstRound, nextRound)
		}
		h.CheckIndex(index, h.committedRounds)
		for _, hints := range testutil.RequireValue(directory.SplitIndex(index)) {
			round := hints.Round
			if expected := h.Store.FindNewestDirectory(round).Digest; !bytes.Equal(index.DirectoryDigest, expected[:]) {
				h.tb.Fatalf("the index of round %d has directory_digest %x, expected %x", round, index.DirectoryDigest, expected)
			}
		}
		nextRound = index.LastRound + 1
	}
	if nextRound != lastRound+1 {
		h.tb.Fatalf("indexes end at round %d, expected %d", nextRound-1, lastRound)
	}
}

func (h *harness) runRounds(count int) (last *hushpb.Decision) {
	h.tb.Helper()
	for range count {
		operations := h.GenerateOperations(h.random, uint64(len(h.committedRounds)))
		last = h.requireCommit(h.openRound(h.newPeelHandler(operations)), operations)
	}
	return last
}

// checkIntake requires that the streams of shards hold every report.
func (h *harness) checkIntake(shards ...uint32) {
	for _, shard := range shards {
		h.ReceiveReports(callMailbox(h, directory.Moderation, role.ShardGroup(shard), func(ctx context.Context, connection grpc.ClientConnInterface) (*hushpb.WatchReportsResponse, error) {
			stream, err := hushrpc.NewMailboxIntakeClient(connection).WatchReports(ctx, &hushpb.WatchReportsRequest{Shard: shard})
			merged := new(hushpb.WatchReportsResponse)
			for err == nil && merged.CompleteRound < h.round {
				var response *hushpb.WatchReportsResponse
				response, err = stream.Recv()
				proto.Merge(merged, response)
			}
			return merged, err
		}))
	}
	if h.CountReports() == 0 {
		h.tb.Fatalf("the test generated no complete report")
	}
	h.CheckReportsReceived(0)
}
