package session

import (
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/onion"
)

// bucketIndex is a verified hushpb.Index.
type bucketIndex struct {
	Index
	bucket, bucketBits uint32
	directoryDigest    []byte
}

func parseIndex(network *directory.Network, signed *hushpb.Signed) (*bucketIndex, error) {
	var document hushpb.Index
	if err := network.Verify(directory.Mailbox, signed, &document); err != nil {
		return nil, err
	}
	rounds, err := directory.SplitIndex(&document)
	if err != nil {
		return nil, err
	}
	index := Index{IsBroadcast: document.Bucket == onion.BucketBroadcast, FirstRound: document.FirstRound, LastRound: document.LastRound, Rounds: rounds}
	index.IdleRoundCount, index.Losses = min(document.IdleRoundCount, document.FirstRound), document.Losses
	return &bucketIndex{index, document.Bucket, document.BucketBits, document.DirectoryDigest}, nil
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
