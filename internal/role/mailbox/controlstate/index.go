package controlstate

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"

	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/replica/kv"
	"hushmarket.example/hush/onion"
)

const (
	// NoiseSeedSize is the size of MailboxControlCommand.Open.noise_seed.
	NoiseSeedSize = 32
	// SegmentRounds is the length of the aligned round ranges in which a bucket's hints are stored
	// together. An Index holds hints of one segment only.
	SegmentRounds = 1024
	// maxRangeHintBytes bounds the hints of an Index that has more than one committed round.
	maxRangeHintBytes = 256 << 10

	stagedHintSize = 4 + onion.HintSize
)

type hint = [onion.HintSize]byte

// HasHint reports whether an operation is a write that asks to be listed in its bucket's index.
func HasHint(write *onion.Operation) bool {
	return write.Kind == onion.OperationWrite && write.Bucket != onion.BucketNone && write.Bucket != onion.BucketReport
}

// HasIndex reports whether bucket exists in an opened round.
func HasIndex(open *Open, bucket uint32) bool {
	return bucket == onion.BucketBroadcast || bucket>>open.BucketBits == 0
}

// AppendStagedHint appends an operation's hint, if it has one, in the format of StagedReport.hints.
func AppendStagedHint(hints []byte, write *onion.Operation) []byte {
	if !HasHint(write) {
		return hints
	}
	return append(binary.BigEndian.AppendUint32(hints, write.Bucket), write.Hint[:]...)
}

// takeStaged concatenates and deletes the values of round in table.
func (t transaction) takeStaged(table byte, round uint64) (values []byte) {
	for key, loadValue := range t.Scan(kv.BuildKey(table, round), kv.BuildKey(table, round+1)) {
		values = append(values, loadValue()...)
		t.Delete(key)
	}
	return values
}

// storeHints adds dummies to the hints of a committed round, and stores them by bucket.
func (t transaction) storeHints(decision *hushpb.Decision, open *hushpb.MailboxControlCommand_Open, stagedHints []byte) {
	if held, _ := findDirectory(t.head, decision.Round); held.GetBucketBits() != open.BucketBits || !bytes.Equal(held.GetDirectoryDigest(), open.DirectoryDigest) {
		t.head.DirectoryChanges = append(t.head.DirectoryChanges, &hushpb.MailboxControlHead_DirectoryChange{
			FirstRound: decision.PreviousRound + 1, BucketBits: open.BucketBits, DirectoryDigest: open.DirectoryDigest,
		})
	}
	hintsByBucket := map[uint32][]hint{}
	for ; len(stagedHints) >= stagedHintSize; stagedHints = stagedHints[stagedHintSize:] {
		bucket := binary.BigEndian.Uint32(stagedHints)
		hintsByBucket[bucket] = append(hintsByBucket[bucket], hint(stagedHints[4:]))
	}
	// A command of release 1 has no padding level. It draws its sizes from the stream of its dummies.
	noise, memberWriteCount := rand.NewChaCha8([NoiseSeedSize]byte(open.NoiseSeed)), 0
	countDummies := func(_ uint32, _, hintCount int) int { return t.Padding.DrawDummyCount(noise, hintCount) }
	if open.PaddingLevel != 0 {
		noise = NewNoise(open, noiseDummyHints, 0)
		countDummies = func(bucket uint32, writeCount, hintCount int) int {
			return t.Padding.ComputeSize(open, bucket, writeCount) - hintCount
		}
	}
	for _, bucket := range listBuckets(open.BucketBits) {
		writeCount := len(hintsByBucket[bucket])
		if bucket != onion.BucketBroadcast {
			memberWriteCount += writeCount
		}
		// A repeated hint would be recognizably real.
		hints := slices.Compact(sortHints(hintsByBucket[bucket]))
		for range countDummies(bucket, writeCount, len(hints)) {
			hints = append(hints, hint(binary.BigEndian.AppendUint64(nil, noise.Uint64())))
		}
		// Sorting hides which hints are dummies.
		var value []byte
		for _, sorted := range sortHints(hints) {
			value = append(value, sorted[:]...)
		}
		if len(value) > 0 {
			t.Set(buildIndexKey(bucket, decision.Round), value)
		}
	}
	if open.PaddingLevel != 0 {
		t.head.Load = cmp.Or(t.head.Load, new(Load))
		t.Padding.UpdateLoad(t.head.Load, NewNoise(open, noiseLoad, 0), memberWriteCount, 1<<open.BucketBits)
	}
}

func sortHints(hints []hint) []hint {
	slices.SortFunc(hints, func(a, b hint) int { return bytes.Compare(a[:], b[:]) })
	return hints
}

// listBuckets returns the members' buckets, and then the broadcast bucket.
func listBuckets(bucketBits uint32) (buckets []uint32) {
	for bucket := range uint32(1) << bucketBits {
		buckets = append(buckets, bucket)
	}
	return append(buckets, onion.BucketBroadcast)
}

func buildIndexKey(bucket uint32, round uint64) []byte {
	key := binary.BigEndian.AppendUint32(kv.BuildKey(indexTable, round/SegmentRounds), bucket)
	return binary.BigEndian.AppendUint16(key, uint16(round%SegmentRounds))
}

// findDirectory returns the change in effect at a decided round, or nil, and the last decided round before the next change.
func findDirectory(head *Head, round uint64) (current *hushpb.MailboxControlHead_DirectoryChange, lastRound uint64) {
	for _, change := range head.DirectoryChanges {
		if change.FirstRound > round {
			return current, change.FirstRound - 1
		}
		current = change
	}
	return current, head.LastDecision.GetRound()
}

// BuildRoundIndexes returns the index of every bucket, the broadcast bucket last, for the rounds
// from decision's previous round + 1 to its own.
func BuildRoundIndexes(reader *kv.Reader, head *Head, decision *hushpb.Decision) (indexes []*hushpb.Index) {
	if decision.Round < head.FirstRetainedRound {
		reader.SetError(fmt.Errorf("the hints of round %d have expired", decision.Round))
	}
	current, _ := findDirectory(head, decision.Round)
	idleRoundCount := countIdleRounds(reader, decision.PreviousRound, decision.PreviousRound+1)
	for _, bucket := range listBuckets(current.GetBucketBits()) {
		index := &hushpb.Index{
			Bucket: bucket, BucketBits: current.GetBucketBits(), DirectoryDigest: current.GetDirectoryDigest(),
			FirstRound: decision.PreviousRound + 1, LastRound: decision.Round, IdleRoundCount: idleRoundCount,
			Losses: listLosses(reader, head, decision.PreviousRound+1, decision.Round),
		}
		if hints := reader.Get(buildIndexKey(bucket, decision.Round)); hints != nil {
			appendHints(index, decision.Round, hints)
		}
		indexes = append(indexes, generalizeEmptyIndex(index))
	}
	return indexes
}

// BuildRangeIndex returns the first Index that covers the retained, decided rounds of a range, or
// nil if there are none. It ends with the range, at a change of directory, at maxRangeHintBytes, or with the first
// segment that has a decision, so that a gap of any length takes one Index.
func BuildRangeIndex(reader *kv.Reader, head *Head, bucketPrefix uint32, firstRound, lastRound uint64) *hushpb.Index {
	firstRound = max(firstRound, head.FirstRetainedRound, 1)
	decisions := ListDecisions(reader, firstRound-1, 1)
	if firstRound > lastRound || len(decisions) == 0 {
		return nil
	}
	segmentStart := decisions[0].Round / SegmentRounds * SegmentRounds
	current, lastDirectoryRound := findDirectory(head, firstRound)
	index := &hushpb.Index{
		Bucket:          directory.BucketOf(bucketPrefix, current.GetBucketBits()),
		BucketBits:      current.GetBucketBits(),
		DirectoryDigest: current.GetDirectoryDigest(),
		FirstRound:      firstRound,
		LastRound:       min(lastRound, lastDirectoryRound, segmentStart+SegmentRounds-1),
		IdleRoundCount:  countIdleRounds(reader, decisions[0].PreviousRound, firstRound),
	}
	var rounds []directory.RoundHints
	size := 0
	for key, loadValue := range reader.Scan(buildIndexKey(index.Bucket, decisions[0].Round), append(buildIndexKey(index.Bucket, index.LastRound), 0)) {
		next := directory.RoundHints{Round: segmentStart + uint64(binary.BigEndian.Uint16(key[len(key)-2:])), Hints: bytes.Clone(loadValue())}
		if size += len(next.Hints); size > maxRangeHintBytes && len(rounds) > 0 {
			index.LastRound = next.Round - 1
			break
		}
		rounds = append(rounds, next)
	}
	for _, hints := range rounds {
		appendHints(index, hints.Round, hints.Hints)
	}
	index.Losses = listLosses(reader, head, firstRound, index.LastRound)
	return generalizeEmptyIndex(index)
}

// generalizeEmptyIndex makes a member bucket's index valid for every member if it has no hints, and so no committed round.
// Its bucket_bits would otherwise be those of another round, whose epoch may have more than the member's prefix.
func generalizeEmptyIndex(index *hushpb.Index) *hushpb.Index {
	if len(index.Hints) == 0 && index.Bucket != onion.BucketBroadcast {
		index.Bucket, index.BucketBits = 0, 0
	}
	return index
}

// maxIdleDecisionCount bounds the aborted rounds that Index.idle_round_count spans. It exceeds the number
// of rounds that a backup can hold undecided, which may have committed since and abort after the restore.
const maxIdleDecisionCount = 2 * directory.MaxUndecidedRounds

// countIdleRounds returns the Index.idle_round_count for firstRound, before which decidedRound is the last decided round.
func countIdleRounds(reader *kv.Reader, decidedRound, firstRound uint64) uint64 {
	for range maxIdleDecisionCount {
		decision := loadDecision(reader, decidedRound)
		if decision.Committed || decision.Round == 0 {
			break
		}
		decidedRound = decision.PreviousRound
	}
	return firstRound - min(firstRound, decidedRound+1)
}

// appendHints adds a round of index's range. Rounds must ascend.
func appendHints(index *hushpb.Index, round uint64, hints []byte) {
	remainingCount := int(index.LastRound - round + 1)
	if index.HintCounts == nil {
		index.HintCounts = make([]uint32, remainingCount)
	}
	index.HintCounts[len(index.HintCounts)-remainingCount] = uint32(len(hints) / onion.HintSize)
	index.Hints = append(index.Hints, hints...)
}
