// Package dataflow moves a round through the chain as a graph of pure, memoized tasks.
//
// Nothing is pushed. The mailbox tier fetches the exit's output, the exit fetches hop 4's, and so
// on back to the entry's sealed batches; the entry fetches replies the same way. A node computes a
// task when it is first asked for it. Because every task is deterministic (invariant I5), any node of the
// operator can stand in for another: a fetch that stalls starts a copy elsewhere, and takes each
// chunk from whichever has it first. That one mechanism covers crashes, pauses and slow machines.
//
// # Stages
//
//	Stage      Runs at        Input                                        Output element                          Fetched by
//	Sealed     entry shard    its lanes, from its Raft log                 member key, tag, signature, onion       the same operator
//	Peel       hops 1 to 4    Sealed, or slices of the previous Shuffle    sort key (16), inner onion, trailer     the same operator
//	Shuffle    hops 1 to 4    one part of every Peel task                  inner onion, trailer                    the next hop
//	Peel       hop 5          slices of hop 4's Shuffle tasks              input index (4), operation, [trailer]   mailbox shards
//	Results    mailbox shard  one part of every exit Peel, and a decision  input index (4), result                 hop 5
//	Rows       mailbox shard  the same parts, and the previous decision    bucket, rank, hint, row                 the same operator
//	Segments   any shard      one part of every Rows task                  LiveSegment                             the entry
//	Wrap       hop 5          one part of every Results task               reply                                   hop 4
//	Unshuffle  hops 1 to 4    slices of the next hop's Wrap tasks          reply                                   the same operator
//	Wrap       hops 1 to 4    one part of every Unshuffle task             reply                                   the previous hop, or a shard
//
// Hop 1 has one Peel task for each lane, and every other mix stage has P tasks. A Shuffle task divides its output into
// min(P, 8) consecutive slices of equal size. Peel task p of the next hop takes slice s of Shuffle task (p + s) mod P, in
// the order of s. Replies retrace the slices. If the reply pass fails, the entry sends no reply, and clients ask again.
//
// The table shows the write class. The others have no tags, trailers, Rows or Segments. See class.go.
package dataflow

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"hushmarket.example/hush/internal/net/transport"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/onion"
)

// The stages, in the order that data flows. proto/hush/v1/round.proto describes each.
const (
	Sealed    = hushpb.Stage_STAGE_SEALED
	Peel      = hushpb.Stage_STAGE_PEEL
	Shuffle   = hushpb.Stage_STAGE_SHUFFLE
	Results   = hushpb.Stage_STAGE_RESULTS
	Unshuffle = hushpb.Stage_STAGE_UNSHUFFLE
	Wrap      = hushpb.Stage_STAGE_WRAP
)

// Numbers fixed by the protocol.
const (
	// ChunkSize is the number of elements in every chunk of a part but the last.
	ChunkSize = 128
	// LaneCount is the number of hop 1 input partitions for each entry shard. The replica at index i
	// of its shard admits onions to lane i mod LaneCount, and normally peels that lane itself.
	LaneCount = 3
	// AddressPartitionCount is the number of virtual partitions of the mailbox address space.
	AddressPartitionCount = 1024
	// InputIndexSize is the size of the exit's input index, which precedes each operation and each result.
	InputIndexSize = 4
)

// maxCandidateCount bounds the workers that may be asked to run one task.
const maxCandidateCount = 5

// Task names one step of a round.
type Task struct {
	Operator  directory.Operator
	Stage     hushpb.Stage
	Partition uint32
}

// Part is the portion of a task's output that one consumer fetches. It is immutable.
type Part struct {
	// Manifest may be nil. The engine sets element_count in the copy that it sends.
	Manifest *hushpb.Manifest
	Elements [][]byte
	// Generator, if not nil, replaces Elements in a task's output. A fetched part always has Elements.
	Generator *Generator
	// hashedChunks is set only in one fetch's copy of a part. That fetch takes each chunk once, and then owns its frame.
	hashedChunks []*chunk
}

// Generator computes a part's elements as they are sent, so that they are never stored.
type Generator struct {
	ElementCount, ElementSize int
	// WriteElements overwrites all of output with elements first to end-1. It is called concurrently,
	// and again for each fetch, and must always write the same bytes.
	WriteElements func(first, end int, output []byte) error
}

// Output is the result of a task. The engine keeps it in memory until the round is finished.
type Output interface {
	SelectPart(selector *hushpb.Selector) (Part, error)
}

// Handler computes one partition of a stage. It must return the same bytes on every node and
// every call. A failure is not memoized. ctx ends with the round, not with one caller.
type Handler func(ctx context.Context, plan *hushpb.RoundPlan, partition uint32) (Output, error)

// ArrivalOrderPart is the part of a Sealed task that holds its lane in order of arrival, for measuring
// what the entry observes. Part 0, which is mixed, holds the same elements in random order.
const ArrivalOrderPart = 1

// HashPlan returns the digest by which tasks and bindings identify a plan.
func HashPlan(plan *hushpb.RoundPlan) [32]byte {
	return sha256.Sum256(hushpb.Marshal(plan))
}

// CountInputPartitions returns the number of Peel tasks, and of Wrap tasks, that hop has in a round.
func CountInputPartitions(plan *hushpb.RoundPlan, hop directory.Operator) uint32 {
	switch {
	case hop != directory.Entry:
		return plan.PartitionCount
	case GetClass(plan) == onion.ClassWrite:
		return uint32(len(plan.EntryShards)) * LaneCount
	default:
		return uint32(len(plan.Lanes))
	}
}

// FindEntryPartition returns hop 1's input partition for a lane, or false if plan omits the shard.
func FindEntryPartition(plan *hushpb.RoundPlan, shard, lane uint32) (uint32, bool) {
	index := slices.Index(plan.EntryShards, shard)
	return uint32(index)*LaneCount + lane, index >= 0
}

// SplitEntryPartition is the inverse of FindEntryPartition.
func SplitEntryPartition(plan *hushpb.RoundPlan, partition uint32) (shard, lane uint32) {
	return plan.EntryShards[partition/LaneCount], partition % LaneCount
}

// AddressPartitionOf returns the virtual partition of a mailbox address: its top 10 bits.
func AddressPartitionOf(address [32]byte) int {
	return int(binary.BigEndian.Uint16(address[:])) * AddressPartitionCount >> 16
}

// AddressPartitions is a set of virtual partitions, in the form of Selector.address_partitions.
type AddressPartitions [AddressPartitionCount / 8]byte

// Add inserts partition into the set.
func (a *AddressPartitions) Add(partition int) { a[partition/8] |= 1 << (partition % 8) }

// Contains reports whether partition is in the set.
func (a *AddressPartitions) Contains(partition int) bool { return a[partition/8]>>(partition%8)&1 == 1 }

// findConsumer returns the only operator that may fetch the task's output.
func (t Task) findConsumer() directory.Operator {
	switch {
	case t.Stage == Segments:
		return directory.Entry
	case t.Stage == Shuffle, t.Stage == Peel && t.Operator == directory.Exit:
		return t.Operator + 1
	case t.Stage == Results, t.Stage == Wrap && t.Operator != directory.Entry:
		return t.Operator - 1
	default:
		return t.Operator
	}
}

// existsIn reports whether the task is part of a well-formed plan.
func (t Task) existsIn(plan *hushpb.RoundPlan) bool {
	if !isWellFormed(plan) {
		return false
	}
	switch t.Stage {
	case Results, Rows:
		return true
	case Segments:
		return t.Partition < CountPublishers(plan)
	case Shuffle, Unshuffle:
		return t.Partition < plan.PartitionCount
	default:
		return t.Partition < CountInputPartitions(plan, t.Operator)
	}
}

// runsOnWorker is false for the tasks of entry and mailbox replicas.
func (t Task) runsOnWorker() bool {
	return t.Operator <= directory.Exit && (t.Operator != directory.Entry || t.Stage == Shuffle || t.Stage == Unshuffle)
}

// listNodes returns the nodes that can run a task, in order of preference. Every node computes the
// same order, so that a reply task normally runs where its forward task left its state.
func (t Task) listNodes(placed placement, callerName string) []string {
	topology, plan := placed.topology, placed.plan
	if t.Stage == Segments {
		return listPublisherNodes(topology, t.Partition)
	}
	if t.Stage == Results || t.Stage == Rows {
		return placed.sortBySite(transport.RotateNodes(topology.FindShard(t.Partition).GetReplicas(), int(plan.Round%(1<<30))))
	}
	if t.runsInLane(plan) {
		return []string{plan.Lanes[t.Partition].NodeName}
	}
	if t.Operator == directory.Entry && !t.runsOnWorker() {
		replicas := placed.listLaneReplicas(SplitEntryPartition(plan, t.Partition))
		if t.Stage == Sealed {
			return transport.PreferNode(replicas, callerName)
		}
		return replicas
	}
	if t.Operator == directory.Entry && t.Stage == Unshuffle {
		return placed.separateFromLanes(placed.listWorkers(t.Partition))
	}
	return placed.listWorkers(t.Partition)
}
