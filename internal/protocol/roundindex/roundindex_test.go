package roundindex

import (
	"bytes"
	"crypto/ed25519"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/testutil"
	"hushmarket.example/hush/onion"
)

// fixture has one key for all operators, and one directory.
type fixture struct {
	*directory.Store
	key ed25519.PrivateKey
}

func newFixture() fixture {
	key, parameters := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)), directory.NewDefaultParameters()
	publicKeys := slices.Repeat([]ed25519.PublicKey{key.Public().(ed25519.PublicKey)}, len(directory.Operators))
	network := testutil.RequireValue(directory.NewNetwork(time.Unix(0, 0), publicKeys, parameters))
	_, onionKey := onion.GenerateKey()
	onionKeys := slices.Repeat([][]byte{onionKey[:]}, network.OnionKeyCount())
	hopKeys := network.Sign(key, &hushpb.HopKeys{FrankingKey: make([]byte, 32), OnionKeys: onionKeys})
	keys := &hushpb.Directory{Serial: 1, ModerationKey: make([]byte, 32)}
	keys.HopKeys = slices.Repeat([]*hushpb.Signed{hopKeys}, len(directory.Hops))
	store := directory.NewStore(network)
	testutil.PanicOnError(store.Merge(&hushpb.PublicState{Directories: []*hushpb.Signed{network.Sign(key, keys)}}))
	return fixture{store, key}
}

// buildRound returns the indexes of a committed round with two buckets.
func (f fixture) buildRound(round uint64) (indexes []*hushpb.Index) {
	for _, bucket := range []uint32{0, 1, onion.BucketBroadcast} {
		indexes = append(indexes, &hushpb.Index{
			Bucket: bucket, BucketBits: 1, FirstRound: round, LastRound: round, DirectoryDigest: f.FindDirectory(1).Digest[:],
			HintCounts: []uint32{1}, Hints: []byte{byte(round), byte(bucket), 0, 1},
		})
	}
	return indexes
}

func (f fixture) signBucket(indexes []*hushpb.Index, bucket int) *hushpb.RoundIndex {
	set := testutil.RequireValue(Sign(f.Network, f.key, indexes))
	return &hushpb.RoundIndex{Bucket: set.Buckets[bucket], BroadcastHints: set.BroadcastHints}
}

func (f fixture) verifyIndex(received *hushpb.RoundIndex) (*hushpb.Index, []directory.RoundHints, error) {
	statements, err := ListStatements(f.Store, received)
	if err != nil {
		return nil, nil, err
	}
	var statement hushpb.RoundIndexStatement
	if err := f.Network.Verify(directory.Mailbox, statements[0], &statement); err != nil {
		return nil, nil, err
	}
	return Parse(&statement, received.BroadcastHints)
}

func TestSignedIndexHasBothKindsOfHints(t *testing.T) {
	f := newFixture()
	indexes := f.buildRound(5)
	indexes[1].IdleRoundCount, indexes[1].Losses = 2, []*hushpb.AcceptedLoss{{FirstRound: 1, LastRound: 2, AnnouncedRound: 5}}
	index, broadcast, err := f.verifyIndex(f.signBucket(indexes, 1))
	if err != nil || !proto.Equal(index, indexes[1]) || len(broadcast) != 1 {
		t.Fatalf("the index is %v with %d broadcast rounds and the error %v, expected %v with 1", index, len(broadcast), err, indexes[1])
	}
	if hints := broadcast[0]; hints.Round != 5 || !bytes.Equal(hints.Hints, []byte{5, 0xfe, 0, 0}) || hints.DroppedBits == 0 {
		t.Errorf("the broadcast hints are %+v, expected those of round 5 without their low bits", hints)
	}
}

func TestAbortedRoundNeedsNoDirectory(t *testing.T) {
	f := newFixture()
	indexes := f.buildRound(f.Network.Parameters.EpochRounds)
	for _, index := range indexes {
		index.HintCounts, index.Hints = nil, nil
	}
	if index, broadcast, err := f.verifyIndex(f.signBucket(indexes, 1)); err != nil || len(index.Hints)+len(broadcast) > 0 {
		t.Errorf("the index is %v with %d broadcast rounds and the error %v, expected no hints", index, len(broadcast), err)
	}
}

func TestSignatureCoversWhatIsNotSent(t *testing.T) {
	f := newFixture()
	otherDirectory, withheld, replaced := f.buildRound(5), f.signBucket(f.buildRound(5), 0), f.signBucket(f.buildRound(5), 0)
	otherDirectory[0].DirectoryDigest = make([]byte, 32)
	withheld.BroadcastHints, replaced.BroadcastHints = nil, f.signBucket(f.buildRound(6), 0).BroadcastHints
	for name, received := range map[string]*hushpb.RoundIndex{
		"an unknown directory":      f.signBucket(otherDirectory, 0),
		"an epoch without one":      f.signBucket(f.buildRound(f.Network.Parameters.EpochRounds), 0),
		"no broadcast hints":        withheld,
		"another round's broadcast": replaced,
	} {
		if _, _, err := f.verifyIndex(received); err == nil {
			t.Errorf("an index with %s is accepted", name)
		}
	}
}

func FuzzParse(f *testing.F) {
	fixture := newFixture()
	f.Add(hushpb.Marshal(fixture.signBucket(fixture.buildRound(5), 0)))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		received, err := hushpb.Unmarshal[hushpb.RoundIndex](encoded)
		if err != nil {
			return
		}
		_, _ = ListStatements(fixture.Store, received)
		index, broadcast, err := Parse(&hushpb.RoundIndexStatement{Index: received.Bucket.GetPayload()}, received.BroadcastHints)
		if err == nil && slices.ContainsFunc(broadcast, func(hints directory.RoundHints) bool {
			return hints.Round < index.FirstRound || hints.Round > index.LastRound
		}) {
			t.Errorf("the broadcast rounds %v are outside of %v", broadcast, index)
		}
	})
}
