package deniable

import (
	"bytes"
	"slices"
	"testing"

	"filippo.io/edwards25519"

	"hushmarket.example/hush/franking"
	"hushmarket.example/hush/internal/testutil"
)

func newKeyPair(index int) KeyPair {
	seed := [32]byte{byte(index), byte(index >> 8)}
	return KeyPair{seed, franking.DerivePublicKey(seed)}
}

// listPublicKeys returns the keys of the indexes below count.
func listPublicKeys(count int) (keys [][32]byte) {
	for i := range count {
		keys = append(keys, newKeyPair(i).Public)
	}
	return keys
}

// sumPrivateKeys returns the part of the aggregate's private key that the first knownCount of keys contribute.
func sumPrivateKeys(keys [][32]byte, knownCount int) *edwards25519.Scalar {
	sum := edwards25519.NewScalar()
	for i, coefficient := range deriveCoefficients(keys)[:knownCount] {
		sum.MultiplyAdd(coefficient, deriveScalar(newKeyPair(i).Seed), sum)
	}
	return sum
}

func TestProofConvincesOnlyItsAudience(t *testing.T) {
	keys, prover, statement := listPublicKeys(5), newKeyPair(100), []byte("statement")
	audience := testutil.RequireValue(NewAudience(keys))
	r, _ := audience.newRing(prover.Public, statement)
	for name, test := range map[string]struct {
		proof    []byte
		expected bool
	}{
		"by the prover":                  {audience.Prove(prover, statement), true},
		"by the holder of all verifiers": {r.signAs(1, sumPrivateKeys(keys, 5)), true},
		"by all verifiers but one":       {r.signAs(1, sumPrivateKeys(keys, 4)), false},
		"with another seed":              {audience.Prove(KeyPair{newKeyPair(0).Seed, prover.Public}, statement), false},
		"of another statement":           {audience.Prove(prover, []byte("other")), false},
		"for another audience":           {testutil.RequireValue(NewAudience(keys[:4])).Prove(prover, statement), false},
	} {
		if actual := audience.Verify(prover.Public, statement, test.proof); actual != test.expected {
			t.Errorf("Verify returned %t for a proof %s", actual, name)
		}
	}
}

func TestKeyCannotCancelAnother(t *testing.T) {
	honest, prover := newKeyPair(1), newKeyPair(100)
	point := testutil.RequireValue(new(edwards25519.Point).SetBytes(honest.Public[:]))
	privateKey := generateScalar()
	rogue := point.Subtract(new(edwards25519.Point).ScalarBaseMult(privateKey), point)
	audience := testutil.RequireValue(NewAudience([][32]byte{honest.Public, [32]byte(rogue.Bytes())}))
	if r, _ := audience.newRing(prover.Public, nil); audience.Verify(prover.Public, nil, r.signAs(1, privateKey)) {
		t.Fatal("a proof under the unweighted sum of the keys verified")
	}
}

func TestMACBindsBothKeysAndTheContext(t *testing.T) {
	sender, recipient, other, payload := newKeyPair(1), newKeyPair(2), newKeyPair(3), []byte("payload")
	authenticated := AppendMAC(payload, sender, recipient.Public, [32]byte{1})
	if encoded, ok := VerifyMAC(authenticated, sender.Public, recipient, [32]byte{1}); !ok || !bytes.Equal(encoded, payload) {
		t.Fatalf("VerifyMAC returned %q, %t", encoded, ok)
	}
	for name, forged := range map[string][]byte{
		"another seed":    AppendMAC(payload, KeyPair{other.Seed, sender.Public}, recipient.Public, [32]byte{1}),
		"a reflection":    AppendMAC(payload, recipient, sender.Public, [32]byte{1}),
		"another context": AppendMAC(payload, sender, recipient.Public, [32]byte{2}),
		"another payload": slices.Concat([]byte("P"), authenticated[1:]),
	} {
		if _, ok := VerifyMAC(forged, sender.Public, recipient, [32]byte{1}); ok {
			t.Errorf("a MAC verified with %s", name)
		}
	}
}

func FuzzVerify(f *testing.F) {
	audience, prover := testutil.RequireValue(NewAudience(listPublicKeys(2))), newKeyPair(100)
	f.Add(audience.Prove(prover, []byte("other")))
	f.Add(AppendMAC(nil, prover, newKeyPair(0).Public, [32]byte{1}))
	f.Fuzz(func(t *testing.T, input []byte) {
		if _, ok := VerifyMAC(input, prover.Public, newKeyPair(0), [32]byte{}); ok || audience.Verify(prover.Public, nil, input) {
			t.Fatal("a forged input verified")
		}
	})
}

func BenchmarkNewAudience(b *testing.B) {
	keys := listPublicKeys(1000)
	for b.Loop() {
		testutil.RequireValue(NewAudience(keys))
	}
}

func BenchmarkVerify(b *testing.B) {
	audience, prover := testutil.RequireValue(NewAudience(listPublicKeys(1000))), newKeyPair(2000)
	proof := audience.Prove(prover, nil)
	for b.Loop() {
		audience.Verify(prover.Public, nil, proof)
	}
}
