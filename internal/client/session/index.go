package session

import (
	"iter"

	"hushmarket.example/hush/internal/protocol/digest"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/protocol/roundindex"
	"hushmarket.example/hush/onion"
)

// bucketIndex is a verified hushpb.Index.
type bucketIndex struct {
	Index
	bucket, bucketBits uint32
	directoryDigests   [][]byte
}

func parseIndex(network *directory.Network, signed *hushpb.Signed) (*bucketIndex, error) {
	var document hushpb.Index
	if err := network.Verify(directory.Mailbox, signed, &document); err != nil {
		return nil, err
	}
	return convertIndex(&document)
}

func convertIndex(document *hushpb.Index) (*bucketIndex, error) {
	rounds, err := directory.SplitIndex(document)
	if err != nil {
		return nil, err
	}
	index := Index{IsBroadcast: document.Bucket == onion.BucketBroadcast, FirstRound: document.FirstRound, LastRound: document.LastRound, Rounds: rounds}
	index.IdleRoundCount, index.Losses = min(document.IdleRoundCount, document.FirstRound), document.Losses
	return &bucketIndex{index, document.Bucket, document.BucketBits, [][]byte{document.DirectoryDigest}}, nil
}

// roundIndex is a verified hushpb.RoundIndex.
type roundIndex struct {
	bucketIndex
	broadcast Index
}

// parseRoundIndex takes a statement that was built from codedHints.
func parseRoundIndex(network *directory.Network, signed *hushpb.Signed, codedHints [][]byte) (*roundIndex, error) {
	var statement hushpb.RoundIndexStatement
	if err := network.Verify(directory.Mailbox, signed, &statement); err != nil {
		return nil, err
	}
	document, broadcastRounds, err := roundindex.Parse(&statement, codedHints)
	if err != nil {
		return nil, err
	}
	bucket, err := convertIndex(document)
	if err != nil {
		return nil, err
	}
	parsed := &roundIndex{*bucket, bucket.Index}
	parsed.broadcast.IsBroadcast, parsed.broadcast.Rounds = true, broadcastRounds
	return parsed, nil
}

// bucketDigest is a verified hushpb.Digest. Its Index has no Rounds, which are far larger than the document.
type bucketDigest struct {
	bucketIndex
	committedRounds iter.Seq[uint64]
}

func parseDigest(network *directory.Network, signed *hushpb.Signed) (*bucketDigest, error) {
	document := new(hushpb.Digest)
	if err := network.Verify(directory.Mailbox, signed, document); err != nil {
		return nil, err
	}
	hints, err := digest.NewSpans(network).Parse(document)
	if err != nil {
		return nil, err
	}
	span := digest.GetSpan(document)
	index := Index{IsBroadcast: document.Bucket == onion.BucketBroadcast, Digest: hints}
	index.FirstRound, index.LastRound = span.FirstRound, span.LastRound
	index.IdleRoundCount, index.Losses = min(document.IdleRoundCount, document.FirstRound), document.Losses
	bucket := bucketIndex{index, document.Bucket, document.BucketBits, document.DirectoryDigests}
	return &bucketDigest{bucket, digest.ScanCommittedRounds(document)}, nil
}

func (d *bucketDigest) expandRounds() Index {
	index := d.Index
	if !index.IsBroadcast {
		index.Rounds = make([]RoundHints, 0, index.LastRound-index.FirstRound+1)
		for round := range d.committedRounds {
			index.Rounds = append(index.Rounds, RoundHints{Round: round})
		}
	}
	return index
}

// DropRoundsBefore makes the index start at round or later. round must be at most LastRound.
func (i *Index) DropRoundsBefore(round uint64) {
	firstIdleRound := i.FirstRound - i.IdleRoundCount
	i.FirstRound = max(i.FirstRound, round)
	for len(i.Rounds) > 0 && i.Rounds[0].Round < i.FirstRound {
		firstIdleRound, i.Rounds = i.Rounds[0].Round+1, i.Rounds[1:]
	}
	i.IdleRoundCount = i.FirstRound - firstIdleRound
}
