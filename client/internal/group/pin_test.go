package group

import (
	"slices"
	"testing"

	"pgregory.net/rapid"
)

func drawPins(t *rapid.T) (pins []Pin) {
	for range rapid.IntRange(0, 12).Draw(t, "edit count") {
		pin := Pin{ID: [8]byte{rapid.ByteMax(8).Draw(t, "ID")}, IsDescription: rapid.Bool().Draw(t, "is description")}
		pins, _ = PinEdit{pin, rapid.Bool().Draw(t, "is pinned")}.Apply(pins)
	}
	return pins
}

func TestPinEditsReachTheirTargetWhenRepeated(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		pins, expected := drawPins(t), drawPins(t)
		edits := ListPinEdits(pins, expected)
		for _, edit := range slices.Concat(edits, rapid.Permutation(edits).Draw(t, "repetition")) {
			pins, _ = edit.Apply(pins)
		}
		parsed, ok := parsePins(EncodePins(pins))
		if !ok || len(parsed) != len(expected) || len(ListPinEdits(parsed, expected)) > 0 {
			t.Fatalf("the pins are %v (valid: %t), expected %v", parsed, ok, expected)
		}
	})
}

func FuzzParsePins(f *testing.F) {
	f.Add(EncodePins([]Pin{{IsDescription: true}, {ID: [8]byte{1}}}))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		if pins, ok := parsePins(encoded); ok && (len(pins) > MaxPinCount+1 || len(EncodePins(pins)) != len(encoded)) {
			t.Fatalf("%d bytes were parsed as %d pins", len(encoded), len(pins))
		}
	})
}
