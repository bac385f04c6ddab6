package digest

import (
	"bytes"
	"reflect"
	"testing"

	"hushmarket.example/hush/internal/testutil"
)

func FuzzStoredHints(f *testing.F) {
	for _, hints := range []*Hints{{key: [16]byte{7}, limit: 64, values: []uint32{1, 9}}, {limit: 1, values: []uint32{0}, isIncomplete: true}} {
		encoded, decoded := testutil.RequireValue(hints.MarshalBinary()), new(Hints)
		if err := decoded.UnmarshalBinary(encoded); err != nil || !reflect.DeepEqual(decoded, hints) {
			f.Fatalf("UnmarshalBinary returned %+v and %v, expected %+v", decoded, err, hints)
		}
		f.Add(encoded)
	}
	f.Fuzz(func(t *testing.T, encoded []byte) {
		var hints Hints
		if hints.UnmarshalBinary(encoded) != nil {
			return
		}
		hints.Contains(address{})
		// Any byte but 0 stands for true in the second field.
		if again := testutil.RequireValue(hints.MarshalBinary()); !bytes.Equal(again[2:], encoded[2:]) {
			t.Errorf("MarshalBinary returned %x, expected %x", again, encoded)
		}
	})
}
