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
	keys := &hushpb.Directory{Serial: 1, ModerationKey: make([]byte, 32), HopKeys: slices.Repeat([]*hushpb.Signed{hopKeys}, len(directory.Hops))}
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

func TestBatchHasTheHintsOfItsRounds(t *testing.T) {
	f := newFixture()
	batch := [][]*hushpb.Index{f.buildRound(5), f.buildRound(6), f.buildRound(7)}
	loss := &hushpb.AcceptedLoss{FirstRound: 1, LastRound: 2, AnnouncedRound: 6}
	batch[0][1].IdleRoundCount, batch[1][1].Losses = 2, []*hushpb.AcceptedLoss{loss}
	index, broadcast, err := f.verifyIndex(f.signBucket(MergeBatch(batch), 1))
	expected := &hushpb.Index{
		Bucket: 1, BucketBits: 1, FirstRound: 5, LastRound: 7, DirectoryDigest: f.FindDirectory(1).Digest[:], IdleRoundCount: 2,
		HintCounts: []uint32{1, 1, 1}, Hints: []byte{5, 1, 0, 1, 6, 1, 0, 1, 7, 1, 0, 1}, Losses: []*hushpb.AcceptedLoss{loss},
	}
	if err != nil || !proto.Equal(index, expected) || len(broadcast) != 3 {
		t.Fatalf("the batch is %v with %d broadcast rounds and the error %v, expected %v with 3", index, len(broadcast), err, expected)
	}
	for position, hints := range broadcast {
		if round := byte(5 + position); hints.Round != uint64(round) || !bytes.Equal(hints.Hints, []byte{round, 0xfe, 0, 0}) || hints.DroppedBits == 0 {
			t.Errorf("the broadcast hints of round %d are %+v", round, hints)
		}
	}
}

func TestOnlyConsecutiveCommittedRoundsOfOneDirectoryFormABatch(t *testing.T) {
	f := newFixture()
	for name, change := range map[string]func(*hushpb.Index){
		"an aborted round":  func(index *hushpb.Index) { index.HintCounts, index.Hints = nil, nil },
		"a skipped round":   func(index *hushpb.Index) { index.LastRound++ },
		"another directory": func(index *hushpb.Index) { index.DirectoryDigest = nil },
		"a flood":           func(index *hushpb.Index) { index.Hints = make([]byte, 2*maxBatchHintBytes) },
	} {
		batch := [][]*hushpb.Index{f.buildRound(5), f.buildRound(6), f.buildRound(7)}
		if change(batch[2][0]); MergeBatch(batch) != nil {
			t.Errorf("a batch has %s", name)
		}
	}
}

func TestSignatureCoversWhatIsNotSent(t *testing.T) {
	f := newFixture()
	otherDirectory, withheld, replaced := f.buildRound(5), f.signBucket(f.buildRound(5), 0), f.signBucket(f.buildRound(5), 0)
	otherDirectory[0].DirectoryDigest = make([]byte, 32)
	withheld.BroadcastHints, replaced.BroadcastHints = nil, f.signBucket(f.buildRound(6), 0).BroadcastHints
	for name, received := range map[string]*hushpb.RoundIndex{
		"an unknown directory":      f.signBucket(otherDirectory, 0),
		"an epoch without one":      f.signBucket(f.buildRound(uint64(f.Network.Parameters.EpochRounds)), 0),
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
