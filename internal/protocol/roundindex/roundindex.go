// Package roundindex signs and verifies the indexes of the newest rounds, in the short form that foreground members get.
// docs/mailbox.md specifies it. The package does no I/O and reads no clock.
package roundindex

import (
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"

	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hintcode"
	"hushmarket.example/hush/internal/protocol/hushpb"
)

func hashBroadcast(codedHints [][]byte) []byte {
	hash := sha256.New()
	for _, coded := range codedHints {
		hash.Write(binary.BigEndian.AppendUint32(nil, uint32(len(coded))))
		hash.Write(coded)
	}
	return hash.Sum(nil)
}

// Sign takes the indexes of one decision: every bucket's, and then the broadcast bucket's.
func Sign(network *directory.Network, identityKey ed25519.PrivateKey, indexes []*hushpb.Index) (*hushpb.RoundIndexSet, error) {
	rounds, err := directory.SplitIndex(indexes[len(indexes)-1])
	if err != nil {
		return nil, err
	}
	set := new(hushpb.RoundIndexSet)
	for _, round := range rounds {
		set.BroadcastHints = append(set.BroadcastHints, hintcode.Encode(round.Hints))
	}
	statements, broadcastHash := make([]*hushpb.RoundIndexStatement, len(indexes)-1), hashBroadcast(set.BroadcastHints)
	for bucket := range statements {
		index := indexes[bucket]
		statements[bucket] = &hushpb.RoundIndexStatement{BroadcastHash: broadcastHash, Index: hushpb.Marshal(&hushpb.Index{
			Bucket: index.Bucket, BucketBits: index.BucketBits, FirstRound: index.FirstRound, LastRound: index.LastRound,
			HintCounts: index.HintCounts, Hints: index.Hints, IdleRoundCount: index.IdleRoundCount, Losses: index.Losses,
		})}
		if len(rounds) > 0 {
			statements[bucket].DirectoryDigest = index.DirectoryDigest
		}
	}
	set.Buckets = directory.SignBatch(network, identityKey, statements)
	for bucket, signed := range set.Buckets {
		signed.Payload = statements[bucket].Index
	}
	return set, nil
}

// ListStatements returns what the signature of received can be of: one statement for each directory in store that its
// rounds can have run under. Each needs Network.Verify.
func ListStatements(store *directory.Store, received *hushpb.RoundIndex) (statements []*hushpb.Signed, err error) {
	index, err := hushpb.Unmarshal[hushpb.Index](received.Bucket.GetPayload())
	if err != nil {
		return nil, err
	}
	statement := &hushpb.RoundIndexStatement{Index: received.Bucket.GetPayload(), BroadcastHash: hashBroadcast(received.BroadcastHints)}
	appendStatement := func() {
		statements = append(statements, &hushpb.Signed{Payload: hushpb.Marshal(statement), Signature: received.Bucket.GetSignature()})
	}
	if len(received.BroadcastHints) == 0 {
		appendStatement()
		return statements, nil
	}
	// Only the last round of a decision can commit.
	for _, keys := range store.ListDirectories(index.LastRound) {
		statement.DirectoryDigest = keys.Digest[:]
		appendStatement()
	}
	if len(statements) == 0 {
		return nil, fmt.Errorf("the entry withheld the directory of round %d", index.LastRound)
	}
	return statements, nil
}

// Parse returns the bucket's index, with its directory_digest, and the broadcast hints of its committed rounds.
// statement is a verified one of codedHints.
func Parse(statement *hushpb.RoundIndexStatement, codedHints [][]byte) (index *hushpb.Index, broadcast []directory.RoundHints, err error) {
	if index, err = hushpb.Unmarshal[hushpb.Index](statement.Index); err != nil {
		return nil, nil, err
	}
	index.DirectoryDigest = statement.DirectoryDigest
	rounds, err := directory.SplitIndex(index)
	if err != nil {
		return nil, nil, err
	}
	if len(rounds) != len(codedHints) {
		return nil, nil, fmt.Errorf("an index has %d committed rounds, and the broadcast hints of %d", len(rounds), len(codedHints))
	}
	broadcast = slices.Clone(rounds)
	for position := range broadcast {
		if broadcast[position].Hints, broadcast[position].DroppedBits, err = hintcode.Decode(nil, codedHints[position]); err != nil {
			return nil, nil, err
		}
	}
	return index, broadcast, nil
}
