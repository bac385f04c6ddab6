package sealbox_test

import (
	"bytes"
	"crypto/ecdh"
	"crypto/hkdf"
	"crypto/sha256"
	"slices"
	"testing"

	"hushmarket.example/hush/internal/crypto/sealbox"
	"hushmarket.example/hush/internal/crypto/symmetric"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/role/moderation/moderationtest"
)

func TestSealMatchesTheSpecification(t *testing.T) {
	recipient, _ := moderationtest.NewRecipient(7)
	ephemeralSecret := [32]byte{5: 9}
	ephemeral, _ := ecdh.X25519().NewPrivateKey(ephemeralSecret[:])
	recipientKey, _ := ecdh.X25519().NewPublicKey(recipient.ModerationKey[:])
	shared, _ := ephemeral.ECDH(recipientKey)
	header := append([]byte{7: 7}, ephemeral.PublicKey().Bytes()...)
	key, _ := hkdf.Key(sha256.New, shared, nil, "hush/v1/sealbox\x00"+string(header)+string(recipientKey.Bytes()), 32)
	expected := slices.Concat(header, make([]byte, symmetric.Overhead), []byte("plaintext"))
	symmetric.Seal([32]byte(key), []byte("context"), expected[len(header):])

	if box, err := sealbox.Seal(recipient, ephemeralSecret, []byte("context"), []byte("plaintext")); err != nil || !bytes.Equal(box, expected) {
		t.Fatalf("Seal = %x, %v; expected %x", box, err, expected)
	}
}

func TestSealRefusesALowOrderKey(t *testing.T) {
	if _, err := sealbox.Seal(&directory.Directory{}, [32]byte{1}, nil, nil); err == nil {
		t.Fatal("sealed to the all-zero key")
	}
}

func FuzzOpen(f *testing.F) {
	recipient, keys := moderationtest.NewRecipient(1)
	_, otherKeys := moderationtest.NewRecipient(2)
	genuine, _ := sealbox.Seal(recipient, [32]byte{1}, []byte("context"), []byte("plaintext"))
	f.Add("context", genuine)
	f.Add("other", genuine)
	for index := range genuine {
		altered := bytes.Clone(genuine)
		altered[index] ^= 0x80
		f.Add("context", altered)
	}
	f.Fuzz(func(t *testing.T, context string, box []byte) {
		findKeys := func(uint64) []sealbox.KeyPair { return slices.Concat(otherKeys, keys) }
		plaintexts := sealbox.OpenBatch(findKeys, [][]byte{[]byte(context), []byte("context")}, [][]byte{box, genuine})
		isGenuine := context == "context" && bytes.Equal(box, genuine)
		if isGenuine != (plaintexts[0] != nil) || isGenuine != (string(plaintexts[0]) == "plaintext") || string(plaintexts[1]) != "plaintext" {
			t.Fatalf("OpenBatch = %q; the first box is genuine: %t", plaintexts, isGenuine)
		}
	})
}
