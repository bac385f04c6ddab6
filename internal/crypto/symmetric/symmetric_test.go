package symmetric

import (
	"bytes"
	"slices"
	"testing"
)

func TestOpenAuthenticatesKeyAssociatedDataAndCiphertext(t *testing.T) {
	key, associatedData, plaintext := [32]byte{1}, []byte("context"), []byte("a plaintext of several AES blocks")
	sealed := slices.Concat(make([]byte, Overhead), plaintext)
	Seal(key, associatedData, sealed)
	if actual, ok := Open(key, associatedData, bytes.Clone(sealed)); !ok || !bytes.Equal(actual, plaintext) {
		t.Fatalf("Open = %q, %t, expected %q", actual, ok, plaintext)
	}
	for name, field := range map[string][]byte{"key": key[:], "associated data": associatedData, "ciphertext": sealed} {
		for bit := range 8 * len(field) {
			field[bit/8] ^= 1 << (bit % 8)
			buffer := bytes.Clone(sealed)
			if _, ok := Open(key, associatedData, buffer); ok || slices.Max(buffer) != 0 {
				t.Fatalf("bit %d of the %s: expected a failure and a zeroed buffer", bit, name)
			}
			field[bit/8] ^= 1 << (bit % 8)
		}
	}
	for size := range sealed {
		if _, ok := Open(key, associatedData, bytes.Clone(sealed[:size])); ok {
			t.Fatalf("accepted a truncation to %d bytes", size)
		}
	}
}
