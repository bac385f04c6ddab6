package live

import (
	"bytes"
	"crypto/ed25519"
	"crypto/rand"
	"math/bits"
	"reflect"
	"slices"
	"testing"
	"time"

	"hushmarket.example/hush/internal/crypto/hpkebatch"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/testutil"
	"hushmarket.example/hush/onion"
)

const testRound = 7

// fixture is a network whose operators share an identity key. Hop h's onion keys are getOnionKey(h).
type fixture struct {
	RoundContext
	identityKey ed25519.PrivateKey
	keys        *directory.Directory
	rowSize     int
}

func getOnionKey(hop directory.Operator) [32]byte { return [32]byte{1: byte(hop)} }

func drawBytes(size int) []byte {
	drawn := make([]byte, size)
	rand.Read(drawn)
	return drawn
}

func newFixture() *fixture {
	identityKey := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	publicKeys := slices.Repeat([]ed25519.PublicKey{identityKey.Public().(ed25519.PublicKey)}, len(directory.Operators))
	network := testutil.RequireValue(directory.NewNetwork(time.Unix(0, 0), publicKeys, directory.NewDefaultParameters()))
	document := &hushpb.Directory{ModerationKey: make([]byte, 32)}
	for _, hop := range directory.Hops {
		onionKey := onion.DerivePublicKey(getOnionKey(hop))
		hopKeys := &hushpb.HopKeys{FrankingKey: make([]byte, 32), OnionKeys: slices.Repeat([][]byte{onionKey[:]}, network.OnionKeyCount())}
		document.HopKeys = append(document.HopKeys, network.Sign(identityKey, hopKeys))
	}
	keys := testutil.RequireValue(network.ParseDirectory(network.Sign(identityKey, document)))
	context := RoundContext{network, testRound, DeriveRoundKey(network, identityKey, testRound), keys.Digest}
	return &fixture{context, identityKey, keys, GetRowSize(network.OnionLayout)}
}

func (f *fixture) drawRow() Row {
	layout := f.Network.OnionLayout
	record := onion.Record{Index: 1<<60 | 0xff, Round: testRound, WriteID: [16]byte(drawBytes(16)), Body: drawBytes(layout.RecordBodySize), Trailer: drawBytes(layout.TrailerSize)}
	return Row{[32]byte(drawBytes(32)), 5, record.Index + directory.RoundSizeLimit, record}
}

func (f *fixture) drawWindow(limits Limits, rowCounts ...int) *Window {
	var segments []*Segment
	for _, rowCount := range rowCounts {
		segments = append(segments, testutil.RequireValue(NewSegment(drawBytes(rowCount*f.rowSize), f.rowSize, limits)))
	}
	return NewWindow(TrimWindow(segments, limits, func(segment *Segment) int { return segment.RowCount }))
}

func (f *fixture) newSession() *SessionKeys {
	return testutil.RequireValue(NewSessionKeys(f.Network, f.keys, testRound, hpkebatch.NewPublicKey))
}

// xorShares adds the shares of the hops from FirstShareHop to lastHop.
func (f *fixture) xorShares(answer []byte, table *Table, session *SessionKeys, lastHop directory.Operator) {
	for hop := FirstShareHop; hop <= lastHop; hop++ {
		seeds := OpenSeeds(f.Network, session.Period, hop, getOnionKey(hop), session.Encapsulations[hop-FirstShareHop:][:1])
		table.XORShares(answer, seeds, testRound)
	}
}

func TestRowOpensOnlyInItsContext(t *testing.T) {
	f := newFixture()
	if f.rowSize != 1088 {
		t.Fatalf("a row has %d bytes, expected 1088", f.rowSize)
	}
	row := f.drawRow()
	sealed := f.SealRows(f.identityKey, []Row{f.drawRow(), row})[f.rowSize:]
	if opened, ok := f.OpenRow(row.Address, row.Ordinal, bytes.Clone(sealed)); !ok || !reflect.DeepEqual(opened, row) {
		t.Fatalf("OpenRow returned another row, or failed (%v)", ok)
	}
	for name, change := range map[string]func(*RoundContext, *Row){
		"round":     func(c *RoundContext, _ *Row) { c.Round++ },
		"round key": func(c *RoundContext, _ *Row) { c.Key = DeriveRoundKey(f.Network, f.identityKey, testRound+1) },
		"directory": func(c *RoundContext, _ *Row) { c.DirectoryDigest[0]++ },
		"address":   func(_ *RoundContext, r *Row) { r.Address[0]++ },
		"ordinal":   func(_ *RoundContext, r *Row) { r.Ordinal++ },
	} {
		context, changed := f.RoundContext, row
		change(&context, &changed)
		if _, ok := context.OpenRow(changed.Address, changed.Ordinal, bytes.Clone(sealed)); ok {
			t.Errorf("the row opened with another %s", name)
		}
	}
	for offset := range sealed {
		altered := bytes.Clone(sealed)
		altered[offset] ^= 1
		if _, ok := f.OpenRow(row.Address, row.Ordinal, altered); ok {
			t.Fatalf("the row opened with byte %d altered", offset)
		}
	}
	forged := f.SealRows(ed25519.NewKeyFromSeed(drawBytes(32)), []Row{row})
	if _, ok := f.OpenRow(row.Address, row.Ordinal, forged); ok {
		t.Error("a row opened without the mailbox tier's signature")
	}
}

func FuzzOpenRow(fuzz *testing.F) {
	f := newFixture()
	fuzz.Add(make([]byte, f.rowSize))
	fuzz.Fuzz(func(t *testing.T, sealed []byte) {
		if _, ok := f.OpenRow([32]byte{}, 0, bytes.Clone(sealed)); ok {
			t.Fatal("an unsigned row opened")
		}
	})
}

func TestHintsAreDistinct(t *testing.T) {
	key, seen := DeriveHintKey([32]byte{1}), map[[HintSize]byte]bool{DeriveHintKey([32]byte{2}).ComputeHint(0, 0): true}
	blocks := make([]byte, 3*OrdinalsPerBlock*HintSize)
	key.FillHints(blocks, 0, 1)
	for round := range uint64(3) {
		for ordinal := range MaxAddressRowCount {
			hint := key.ComputeHint(round, ordinal)
			if seen[hint] {
				t.Fatalf("round %d, ordinal %d repeats a hint", round, ordinal)
			}
			seen[hint] = true
		}
		if expected := key.ComputeHint(round, OrdinalsPerBlock); !bytes.HasPrefix(blocks[round*OrdinalsPerBlock*HintSize:], expected[:]) {
			t.Errorf("FillHints and ComputeHint differ in round %d", round)
		}
	}
}

func TestQueryRetrievesItsRowsOnlyWithEveryShare(t *testing.T) {
	f := newFixture()
	bucket, broadcast := f.drawWindow(BucketLimits, 3, 0, 9), f.drawWindow(BroadcastLimits, 20)
	table := NewTable(bucket, broadcast, f.rowSize)
	expected := slices.Concat(bucket.Segments[0].Rows[:f.rowSize], make([]byte, f.rowSize), bucket.Segments[2].Rows[8*f.rowSize:], broadcast.Segments[0].Rows[19*f.rowSize:])
	for lastHop := LastShareHop - 1; lastHop <= LastShareHop; lastHop++ {
		session := f.newSession()
		query, vectors, err := session.BuildQuery(nil, testRound, table.Digest, 8+16+24, [SlotCount]int{0, NoRow, 8 + 8, 8 + 16 + 19})
		if err != nil || len(vectors) != table.QuerySize() {
			t.Fatalf("BuildQuery returned %d bytes and %v, expected %d bytes", len(vectors), err, table.QuerySize())
		}
		answer := make([]byte, table.AnswerSize())
		f.xorShares(answer, table, session, lastHop)
		table.XORProducts(answer, vectors)
		for slot := range SlotCount {
			query.UnmaskRow(slot, answer[slot*f.rowSize:][:f.rowSize])
		}
		if bytes.Equal(answer, expected) != (lastHop == LastShareHop) {
			t.Errorf("with the shares up to hop %d, the answer is right: %v", lastHop, bytes.Equal(answer, expected))
		}
	}
}

func TestSessionNeverUsesAQueryNumberTwice(t *testing.T) {
	session := newFixture().newSession()
	for _, step := range []struct {
		number    QueryNumber
		isAllowed bool
	}{
		{NumberQuery(5, false), true}, {NumberQuery(5, false), false}, {NumberQuery(5, true), true}, {NumberQuery(5, true), false},
		{NumberQuery(4, true), false}, {NumberQuery(6, false), true}, {1<<64 - 1, false}, {NumberQuery(6, false), false},
	} {
		if _, _, err := session.BuildQuery(nil, step.number, Digest{}, 8, [SlotCount]int{}); (err == nil) != step.isAllowed {
			t.Errorf("BuildQuery for number %d returned %v", step.number, err)
		}
	}
}

// Under one pad, the shares of two tables that differ in one row would be equal, or differ by that row.
func TestSharesOfSimilarTablesAreUnrelated(t *testing.T) {
	f := newFixture()
	session, broadcast, rows := f.newSession(), f.drawWindow(BroadcastLimits), make([]byte, 8*f.rowSize)
	difference := make([]byte, SlotCount*f.rowSize)
	for value := range byte(2) {
		rows[0] = value
		bucket := NewWindow([]*Segment{testutil.RequireValue(NewSegment(rows, f.rowSize, BucketLimits))})
		f.xorShares(difference, NewTable(bucket, broadcast, f.rowSize), session, FirstShareHop)
	}
	bitCount := 0
	for _, value := range difference {
		bitCount += bits.OnesCount8(value)
	}
	if bitCount < 3*len(difference) {
		t.Errorf("the shares differ in %d of %d bits, expected about half", bitCount, 8*len(difference))
	}
}

func TestWindowKeepsTheNewestSegmentsWithinItsLimits(t *testing.T) {
	for _, test := range []struct{ rowCounts, expected []int }{
		{[]int{1, 256, 249}, []int{256, 249}},
		{[]int{1, 256, 248}, []int{1, 256, 248}},
		{append([]int{2}, slices.Repeat([]int{1}, MaxWindowSegmentCount)...), slices.Repeat([]int{1}, MaxWindowSegmentCount)},
	} {
		if actual := TrimWindow(test.rowCounts, BucketLimits, func(count int) int { return count }); !slices.Equal(actual, test.expected) {
			t.Errorf("the window of %v is %v, expected %v", test.rowCounts, actual, test.expected)
		}
	}
	for _, size := range []int{63, 64 * (BucketLimits.SegmentRowCount + 1)} {
		if _, err := NewSegment(make([]byte, size), 64, BucketLimits); err == nil {
			t.Errorf("NewSegment accepted %d bytes", size)
		}
	}
}
