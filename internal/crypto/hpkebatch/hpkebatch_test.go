package hpkebatch

import (
	"bytes"
	"crypto/ecdh"
	"crypto/hpke"
	"errors"
	"slices"
	"testing"

	"hushmarket.example/hush/internal/crypto/kernels"
	"hushmarket.example/hush/internal/testutil"
)

func init() { kernels.Enable() }

const exporterContext = "exporter context"

var batchSizes = []int{0, 1, 4, 5, 17, chunkSize, 2*chunkSize + 3}

func newReferenceKey(scalar [32]byte) hpke.PrivateKey {
	return testutil.RequireValue(hpke.DHKEM(ecdh.X25519()).NewPrivateKey(scalar[:]))
}

func TestStandardLibraryOpensSealedMessages(t *testing.T) {
	scalars := [][32]byte{{8}, {16}, {24}}
	var publicKeys []*PublicKey
	for _, scalar := range scalars {
		publicKeys = append(publicKeys, NewPublicKey(NewPrivateKey(scalar).PublicKey()))
	}
	seenEncs := map[[32]byte]bool{}
	for _, size := range batchSizes {
		contexts, recipients, parameters := make([]Context, size), make([]*PublicKey, size), make([]*Parameters, size)
		for i := range size {
			recipients[i], parameters[i] = publicKeys[i%3], NewParameters(make([]byte, i), exporterContext)
		}
		if err := SetupSenders(contexts, recipients, parameters); err != nil {
			t.Fatal(err)
		}
		for i, context := range contexts {
			plaintext, sealed := bytes.Repeat([]byte{byte(i)}, i), make([]byte, i+TagSize)
			context.Seal(sealed, plaintext)
			reference := testutil.RequireValue(hpke.NewRecipient(context.Enc[:], newReferenceKey(scalars[i%3]), hpke.HKDFSHA256(), hpke.AES128GCM(), make([]byte, i)))
			if opened, err := reference.Open(nil, sealed); err != nil || !bytes.Equal(opened, plaintext) {
				t.Fatalf("size %d, index %d: crypto/hpke opened %x, error %v, expected %x", size, i, opened, err, plaintext)
			}
			if context.ExportedSecret != [32]byte(testutil.RequireValue(reference.Export(exporterContext, 32))) {
				t.Fatalf("size %d, index %d: exported secret differs from crypto/hpke", size, i)
			}
			if seenEncs[context.Enc] {
				t.Fatalf("size %d, index %d: ephemeral key was reused", size, i)
			}
			seenEncs[context.Enc] = true
		}
	}
}

func TestOpenAcceptsOnlyAuthenticMessages(t *testing.T) {
	scalar, info, plaintext := [32]byte{8, 1}, []byte("info"), []byte("plaintext")
	for _, size := range batchSizes {
		contexts, sealed, exported := make([]Context, size), make([][]byte, size), make([][32]byte, size)
		for i := range size {
			enc, sender, err := hpke.NewSender(newReferenceKey(scalar).PublicKey(), hpke.HKDFSHA256(), hpke.AES128GCM(), info)
			if err != nil {
				t.Fatal(err)
			}
			contexts[i].Enc, sealed[i] = [32]byte(enc), testutil.RequireValue(sender.Seal(nil, plaintext))
			exported[i] = [32]byte(testutil.RequireValue(sender.Export(exporterContext, 32)))
			switch i % 5 {
			case 2:
				contexts[i].Enc[31] ^= 0x80 // another encoding of the same point
			case 3:
				contexts[i].Enc = [32]byte{byte(i % 2)} // low order
			case 4:
				sealed[i][0] ^= 1
			}
		}
		NewPrivateKey(scalar).SetupRecipients(contexts, NewParameters(info, exporterContext))
		for i, context := range contexts {
			if i%5 == 3 { // Anyone can derive the keys of a zero shared secret.
				forger := context
				forger.isValid = true
				forger.Seal(sealed[i], plaintext)
			}
			opened := make([]byte, len(plaintext))
			isAuthentic := context.Open(opened, sealed[i])
			if isAuthentic != (i%5 < 2) || isAuthentic != bytes.Equal(opened, plaintext) {
				t.Fatalf("size %d, index %d: Open = %t with output %q", size, i, isAuthentic, opened)
			}
			if isAuthentic && context.ExportedSecret != exported[i] {
				t.Fatalf("size %d, index %d: exported secret differs from crypto/hpke", size, i)
			}
		}
	}
}

func TestSetupSendersRejectsLowOrderKeys(t *testing.T) {
	for _, encoding := range [][32]byte{{0}, {1}} {
		err := SetupSenders(make([]Context, 1), []*PublicKey{NewPublicKey(encoding)}, []*Parameters{NewParameters(nil, "")})
		if !errors.Is(err, ErrLowOrderKey) {
			t.Errorf("key %x: error is %v, expected ErrLowOrderKey", encoding, err)
		}
	}
}

func TestSecondSealPanics(t *testing.T) {
	contexts := make([]Context, 1)
	if err := SetupSenders(contexts, []*PublicKey{NewPublicKey([32]byte{9})}, []*Parameters{NewParameters(nil, "")}); err != nil {
		t.Fatal(err)
	}
	contexts[0].Seal(make([]byte, TagSize), nil)
	defer func() {
		if recover() == nil {
			t.Error("expected a panic")
		}
	}()
	contexts[0].Seal(make([]byte, TagSize), nil)
}

func BenchmarkSetup(b *testing.B) {
	key, parameters := NewPrivateKey([32]byte{8}), slices.Repeat([]*Parameters{NewParameters(nil, exporterContext)}, chunkSize)
	contexts, recipients := make([]Context, chunkSize), slices.Repeat([]*PublicKey{NewPublicKey(key.PublicKey())}, chunkSize)
	secrets, inputs := make([][32]byte, chunkSize), slices.Repeat([]scheduleInput{{&key.publicKey, parameters[0]}}, chunkSize)
	runBenchmark := func(name string, operation func()) {
		b.Run(name, func(b *testing.B) {
			b.ReportAllocs()
			for b.Loop() {
				operation()
			}
			b.ReportMetric(float64(b.Elapsed())/float64(b.N*chunkSize), "ns/item")
		})
	}
	runBenchmark("Senders", func() { _ = SetupSenders(contexts, recipients, parameters) })
	runBenchmark("Recipients", func() { key.SetupRecipients(contexts, parameters[0]) })
	runBenchmark("KeySchedule", func() { runKeySchedule(contexts, secrets, inputs) })
}
