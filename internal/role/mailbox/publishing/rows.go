// Package publishing turns a round's writes into the segments of live reads, in two deterministic steps.
//
// Each shard describes its writes as entries, and seals their rows (rows.go). Each publisher joins all
// shards' entries for its buckets, and pads them to the size of the bucket's index (segments.go).
// The package uses no clock or socket. docs/live-reads.md describes rows and segments.
package publishing

import (
	"cmp"
	"crypto/ed25519"
	"encoding/binary"
	"runtime"
	"slices"

	"hushmarket.example/hush/internal/base/parallel"
	"hushmarket.example/hush/internal/dataflow"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/protocol/live"
	"hushmarket.example/hush/internal/role/mailbox/controlstate"
	"hushmarket.example/hush/internal/role/mailbox/shardstate"
	"hushmarket.example/hush/onion"
)

// An element of the Rows stage describes one write that names a bucket: bucket (4 bytes) || rank (8 bytes),
// and then hint || row if it has a row. A full segment keeps the entries of least rank.
const (
	rankOffset = 4
	hintOffset = rankOffset + 8
	rowOffset  = hintOffset + live.HintSize
)

// sealBatchSize is the number of rows that are sealed between two yields of the processor to staging.
const sealBatchSize = 64

// A Round is an opened round that can be published.
type Round struct {
	Network     *directory.Network
	IdentityKey ed25519.PrivateKey
	Opened      *hushpb.OpenedRound
}

func getLimits(bucket uint32) live.Limits {
	if bucket == onion.BucketBroadcast {
		return live.BroadcastLimits
	}
	return live.BucketLimits
}

// writeEntry is a write that names an existing bucket.
type writeEntry struct {
	operationIndex int
	bucket         uint32
	rank           uint64
	// isExcess means that the shard alone has enough entries of lower rank to fill the segment.
	isExcess bool
	element  []byte
}

// BuildRowParts returns the output of a shard's Rows task. buildRows is shardstate.Config.BuildRows for input.
func (r Round) BuildRowParts(shard uint32, input *shardstate.Input, buildRows func(indexes []int) ([]*live.Row, error)) (dataflow.Parts, error) {
	open, entries := r.Opened.Open, r.listEntries(shard, input)
	candidates, indexes := make([]*writeEntry, 0, len(entries)), make([]int, 0, len(entries))
	for index := range entries {
		if entry := &entries[index]; !entry.isExcess {
			candidates, indexes = append(candidates, entry), append(indexes, entry.operationIndex)
		}
	}
	rows, err := buildRows(indexes)
	if err != nil {
		return nil, err
	}
	parallel.RunTasks((len(rows)+sealBatchSize-1)/sealBatchSize, func(batch int) {
		first, end := batch*sealBatchSize, min((batch+1)*sealBatchSize, len(rows))
		r.sealEntries(candidates[first:end], rows[first:end])
		runtime.Gosched()
	})
	parts := make(dataflow.Parts, dataflow.CountPublishers(open.Plan))
	for _, entry := range entries {
		part := &parts[dataflow.BroadcastPublisher]
		if entry.bucket != onion.BucketBroadcast {
			part = &parts[dataflow.FindPublisher(open.Plan, open.BucketBits, entry.bucket)]
		}
		if entry.element == nil {
			entry.element = entry.appendHeader(nil)
		}
		part.Elements = append(part.Elements, entry.element)
	}
	return parts, nil
}

// listEntries draws the ranks from the round's secret seed, so that no writer can choose which rows survive.
func (r Round) listEntries(shard uint32, input *shardstate.Input) (entries []writeEntry) {
	open := r.Opened.Open
	noise, countsByBucket := controlstate.NewNoise(open, controlstate.NoiseWriteRanks, shard), map[uint32]int{}
	for index := range input.Operations {
		if write := &input.Operations[index].Operation; controlstate.HasHint(write) && controlstate.HasIndex(open, write.Bucket) {
			entries = append(entries, writeEntry{operationIndex: index, bucket: write.Bucket, rank: noise.Uint64()})
			countsByBucket[write.Bucket]++
		}
	}
	var overfull []*writeEntry
	for index, entry := range entries {
		if countsByBucket[entry.bucket] > getLimits(entry.bucket).SegmentRowCount {
			overfull = append(overfull, &entries[index])
		}
	}
	slices.SortFunc(overfull, func(a, b *writeEntry) int { return cmp.Compare(b.rank, a.rank) })
	for _, entry := range overfull {
		entry.isExcess = countsByBucket[entry.bucket] > getLimits(entry.bucket).SegmentRowCount
		countsByBucket[entry.bucket]--
	}
	return entries
}

func (e *writeEntry) appendHeader(element []byte) []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint32(element, e.bucket), e.rank)
}

// sealEntries sets the element of each of entries whose row is not nil.
func (r Round) sealEntries(entries []*writeEntry, rows []*live.Row) {
	round, rowSize := r.Opened.Open.Plan.Round, live.GetRowSize(r.Network.OnionLayout)
	present := make([]live.Row, 0, len(rows))
	for _, row := range rows {
		if row != nil {
			present = append(present, *row)
		}
	}
	context := live.RoundContext{Network: r.Network, Round: round, Key: r.deriveKey(round), DirectoryDigest: [32]byte(r.Opened.Open.DirectoryDigest)}
	sealed, elements := context.SealRows(r.IdentityKey, present), make([]byte, 0, len(present)*(rowOffset+rowSize))
	for index, row := range rows {
		if row != nil {
			hint, start := live.DeriveHintKey(row.Address).ComputeHint(round, row.Ordinal), len(elements)
			elements = append(append(entries[index].appendHeader(elements), hint[:]...), sealed[:rowSize]...)
			entries[index].element, sealed = elements[start:], sealed[rowSize:]
		}
	}
}

func (r Round) deriveKey(round uint64) live.RoundKey {
	return live.DeriveRoundKey(r.Network, r.IdentityKey, round)
}

// ReleaseKey returns the key of a decided round's rows, or nil unless the round committed (invariant I6).
// Every key that leaves the mailbox tier comes from here.
func ReleaseKey(network *directory.Network, identityKey ed25519.PrivateKey, decision *hushpb.Decision) []byte {
	if !decision.GetCommitted() {
		return nil
	}
	key := live.DeriveRoundKey(network, identityKey, decision.Round)
	return key[:]
}
