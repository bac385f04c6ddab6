package replica

import (
	"bytes"
	"errors"
	"io"
	"strings"
	"testing"

	"pgregory.net/rapid"
)

func TestSnapshotFileDetectsDamage(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var file bytes.Buffer
		if _, err := encodeSnapshot(&file, 7, bytes.NewReader(rapid.SliceOf(rapid.Byte()).Draw(t, "content"))); err != nil {
			t.Fatal(err)
		}
		data, offset := file.Bytes(), rapid.IntRange(0, file.Len()-1).Draw(t, "offset")
		data[offset] ^= rapid.ByteMin(1).Draw(t, "mask")
		for _, size := range []int{len(data), offset} {
			if _, err := decodeSnapshot(bytes.NewReader(data), int64(size), 7); !errors.Is(err, ErrCorrupt) {
				t.Fatalf("size %d: error = %v, expected ErrCorrupt", size, err)
			}
		}
	})
}

func FuzzDecodeSnapshot(f *testing.F) {
	var seed bytes.Buffer
	_, _ = encodeSnapshot(&seed, 7, strings.NewReader("content"))
	f.Add(seed.Bytes())
	f.Fuzz(func(t *testing.T, data []byte) {
		reader, err := decodeSnapshot(bytes.NewReader(data), int64(len(data)), 7)
		if err != nil {
			return
		}
		content, _ := io.ReadAll(reader)
		var encoded bytes.Buffer
		if _, err := encodeSnapshot(&encoded, 7, bytes.NewReader(content)); err != nil || !bytes.Equal(encoded.Bytes(), data) {
			t.Errorf("accepted file does not round-trip: error %v", err)
		}
	})
}
