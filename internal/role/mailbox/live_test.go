package mailbox_test

import (
	"context"
	"encoding/binary"
	"reflect"
	"slices"
	"testing"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"hushmarket.example/hush/internal/dataflow"
	"hushmarket.example/hush/internal/node/nodetest"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/protocol/live"
	"hushmarket.example/hush/internal/role"
	"hushmarket.example/hush/internal/role/mailbox/mailboxtest"
	"hushmarket.example/hush/internal/testutil"
	"hushmarket.example/hush/onion"
)

func TestSegmentsPrecedeDecisionAndAbortedRoundHasNoKey(t *testing.T) {
	t.Parallel()
	h := startHarness(t, 2)
	h.runRounds(3)
	// Shard 2 gets its operations but has lost its quorum, so it has rows and cannot stage.
	write, replicas := h.GenerateWrite(h.random, [onion.AddressSize]byte{1}, 2), h.listMembers(role.ShardGroup(2))
	nodetest.WaitUntil(t, "every replica of shard 2 has applied the last round", func() bool {
		return !slices.ContainsFunc(replicas, func(name string) bool {
			return sumMetric(t, h.GetNode(name), "hush_mailbox_applied_round", "") != float64(h.round)
		})
	})
	h.StopNode(replicas[1])
	h.StopNode(replicas[2])
	aborted := h.openRound(h.newPeelHandler([]mailboxtest.Operation{write}))
	published := testutil.RequireValue(h.waitForSegments())
	h.abortRound(aborted)
	h.StartNode(replicas[1])
	h.StartNode(replicas[2])
	h.WaitReady()

	key := live.DeriveRoundKey(h.Network, h.IdentityKeys[directory.Mailbox], aborted.Round)
	if rows := h.openRows(aborted.Round, key[:], published.segments[2], [][onion.AddressSize]byte{write.Address}); len(rows) != 1 {
		t.Fatalf("the undecided round's segment has %d rows of the write, expected 1", len(rows))
	}
	h.runRounds(1)
	header := testutil.RequireValue(h.waitForSegments()).segments[1<<h.bucketBits].Header
	if len(h.roundKeys[aborted.Round]) != 0 || header.PreviousRound != aborted.Round || len(header.PreviousRoundKey) != 0 {
		t.Fatalf("the decision has key %x and the next header is %v, expected no key of round %d", h.roundKeys[aborted.Round], header, aborted.Round)
	}
}

func TestOnlyTheOpenedPlanIsPublished(t *testing.T) {
	t.Parallel()
	h := startHarness(t, 1)
	plan := h.openRound(h.newPeelHandler(nil))
	h.requireCommit(plan, nil)
	otherPlan, skippedPlan := proto.CloneOf(plan), proto.CloneOf(plan)
	otherPlan.ShardQuota++
	skippedPlan.Round--
	for expected, plan := range map[codes.Code]*hushpb.RoundPlan{codes.InvalidArgument: otherPlan, codes.Aborted: skippedPlan} {
		if _, err := h.startSegmentFetch(plan)(); status.Code(err) != expected {
			t.Errorf("the error for plan %v is %v, expected code %s", plan, err, expected)
		}
	}
	// Rows are unpadded.
	rows := dataflow.Task{Operator: directory.Mailbox, Stage: dataflow.Rows, Partition: 1}
	for _, operator := range []directory.Operator{directory.Entry, directory.Exit} {
		if _, err := h.chain.getEnvironment(operator).Dataflow.Fetch(h.ctx, plan, rows, nil); status.Code(err) != codes.PermissionDenied {
			t.Errorf("the error of a Rows fetch by %s is %v, expected code PermissionDenied", operator, err)
		}
	}
}

// All but one replica first hear of the round after its commit, and must build the bytes that left before it.
func TestEveryReplicaBuildsTheSameSegments(t *testing.T) {
	t.Parallel()
	h := startHarness(t, 1)
	h.runRounds(10)
	operations := append(h.GenerateOperations(h.random, 10), h.generateFlood(3, 40, 2)...)
	plan := h.openRound(h.newPeelHandler(operations))
	h.requireCommit(plan, operations)
	for _, stage := range []hushpb.Stage{dataflow.Rows, dataflow.Segments} {
		var outputs []dataflow.Output
		for _, env := range h.chain.mailboxEnvironments {
			outputs = append(outputs, testutil.RequireValue(env.Dataflow.Compute(h.ctx, plan, stage, 1)))
		}
		if len(outputs) != 3 || !reflect.DeepEqual(outputs[0], outputs[1]) || !reflect.DeepEqual(outputs[0], outputs[2]) {
			t.Errorf("the %d outputs of %s differ, expected 3 equal ones", len(outputs), stage)
		}
	}
}

func (h *harness) generateFlood(bucket uint32, addressCount, writesPerAddress int) (writes []mailboxtest.Operation) {
	for range addressCount {
		address := [onion.AddressSize]byte(mailboxtest.GenerateBytes(h.random, onion.AddressSize))
		for number := range uint64(writesPerAddress) {
			write := h.GenerateWrite(h.random, address, bucket)
			binary.BigEndian.PutUint64(write.WriteID[:], number)
			writes = append(writes, write)
		}
	}
	return writes
}

func TestFloodsAreCappedAndRaiseTheLevel(t *testing.T) {
	t.Parallel()
	h := startHarness(t, 2)
	h.runRounds(2)
	floods := [][]mailboxtest.Operation{h.generateFlood(0, 20, 40), h.generateFlood(1, 1, 100), nil, nil, h.generateFlood(onion.BucketBroadcast, 60, 40)}
	var operations []mailboxtest.Operation
	for _, flood := range floods {
		operations = append(operations, flood...)
	}
	plan := h.openRound(h.newPeelHandler(operations))
	h.requireCommit(plan, operations)
	published := testutil.RequireValue(h.waitForSegments())
	for position, limit := range map[int]int{0: live.BucketLimits.SegmentRowCount, 1: live.MaxAddressRowCount, 4: live.BroadcastLimits.SegmentRowCount} {
		var addresses [][onion.AddressSize]byte
		for _, write := range floods[position] {
			if write.WriteID == [onion.WriteIDSize]byte{} {
				addresses = append(addresses, write.Address)
			}
		}
		// The few dummies compete with the rows. A selection by hint would keep only hints below 3/4 of their range.
		segment := published.segments[position]
		if rows := h.openRows(plan.Round, h.roundKeys[plan.Round], segment, addresses); len(rows) > limit || len(rows) < limit-20 || position != 1 && segment.Hints[len(segment.Hints)-live.HintSize] < 0xe0 {
			t.Errorf("segment %d has %d real rows, expected about %d, with hints from the whole range", position, len(rows), limit)
		}
	}
	h.runRounds(1)
	if rowCount := len(testutil.RequireValue(h.waitForSegments()).segments[3].Hints) / live.HintSize; rowCount < 900/4 {
		t.Errorf("after 900 writes to 4 buckets, a quiet bucket has %d rows, expected at least their mean", rowCount)
	}
}

// The node goes silent while the entry's requests wait on it. Every node is a publisher, a stager or a standby of one.
func TestLossOfAnyNodeDelaysSegmentsUnderTwoSeconds(t *testing.T) {
	t.Parallel()
	h := startHarness(t, 2)
	for _, name := range h.ListNodes(directory.Mailbox) {
		h.runRounds(3)
		operations := h.generateFlood(1, 10, 1)
		isRequested, isStopped := make(chan struct{}, 64), make(chan struct{})
		plan := h.openRound(func(ctx context.Context, plan *hushpb.RoundPlan, partition uint32) (dataflow.Output, error) {
			isRequested <- struct{}{}
			<-isStopped
			return h.newPeelHandler(operations)(ctx, plan, partition)
		})
		<-isRequested
		stopTime := time.Now()
		h.pauser.SetPausedNode(h.Store.Topology(directory.Mailbox).FindNode(name))
		close(isStopped)
		h.requireCommit(plan, operations)
		delay := testutil.RequireValue(h.waitForSegments()).arrivalTime.Sub(stopTime)
		// The next round's rows also need the new leaders to have applied this one.
		h.runRounds(1)
		nextDelay := testutil.RequireValue(h.waitForSegments()).arrivalTime.Sub(stopTime)
		if t.Logf("%s (%v): %v, and %v for the next round", name, role.ListGroups(h.Store.Topology(directory.Mailbox), name), delay, nextDelay); nextDelay > testutil.ScaleDeadline(2*time.Second) {
			t.Errorf("after the loss of %s, the next round's segments arrived in %v, expected at most 2s", name, nextDelay)
		}
		h.pauser.SetPausedNode(nil)
		h.WaitReady()
	}
}
