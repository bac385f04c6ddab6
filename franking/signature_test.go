package franking_test

import (
	"bytes"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/sha512"
	"encoding/hex"
	"fmt"
	"math/big"
	"slices"
	"testing"

	"filippo.io/edwards25519"
	"github.com/hdevalence/ed25519consensus"

	"hushmarket.example/hush/franking"
	"hushmarket.example/hush/internal/testutil"
)

// listSmallOrderEncodings returns all 14 encodings of small-order points.
func listSmallOrderEncodings(t *testing.T) (encodings [][32]byte) {
	for _, text := range []string{
		"0000000000000000000000000000000000000000000000000000000000000000",
		"0100000000000000000000000000000000000000000000000000000000000000",
		"26e8958fc2b227b045c3f489f2ef98f0d5dfac05d3c63339b13802886d53fc05",
		"c7176a703d4dd84fba3c0b760d10670f2a2053fa2c39ccc64ec7fd7792ac037a",
		"ecffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f",
		"edffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f",
		"eeffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f",
	} {
		encoding, err := hex.DecodeString(text)
		testutil.RequireNoError(t, err)
		encodings = append(encodings, [32]byte(encoding))
		encoding[31] |= 0x80
		encodings = append(encodings, [32]byte(encoding))
	}
	return encodings
}

func generateScalar(t *testing.T) *edwards25519.Scalar {
	var random [64]byte
	rand.Read(random[:])
	scalar, err := edwards25519.NewScalar().SetUniformBytes(random[:])
	testutil.RequireNoError(t, err)
	return scalar
}

// signWithScalars signs the fixture's tag with arbitrary encodings of the
// public key and the nonce point R.
func signWithScalars(t *testing.T, f *fixture, secret, nonce *edwards25519.Scalar, publicKey, noncePoint []byte) franking.SignedTag {
	tag := f.signedTag
	digest := sha512.Sum512(slices.Concat(noncePoint, publicKey, franking.EncodeTagStatement(f.chain.Network, tag.Round, tag.Tag)))
	challenge, err := edwards25519.NewScalar().SetUniformBytes(digest[:])
	testutil.RequireNoError(t, err)
	tag.MemberKey = [32]byte(publicKey)
	tag.Signature = [64]byte(slices.Concat(noncePoint, challenge.MultiplyAdd(challenge, secret, nonce).Bytes()))
	return tag
}

// addGroupOrder returns tag with a non-canonical encoding of the scalar S.
func addGroupOrder(tag franking.SignedTag) franking.SignedTag {
	order, _ := new(big.Int).SetString("1000000000000000000000000000000014def9dea2f79cd65812631a5cf5d3ed", 16)
	scalar := tag.Signature[32:]
	slices.Reverse(scalar)
	order.Add(order, new(big.Int).SetBytes(scalar)).FillBytes(scalar)
	slices.Reverse(scalar)
	return tag
}

// A signature that the entry accepts and moderation refuses would make a
// displayed message unreportable.
func TestEntryAndModerationAgreeOnEdgeCaseSignatures(t *testing.T) {
	f := newFixture(t, 1)
	checkTag := func(name string, tag franking.SignedTag, expected bool) {
		t.Helper()
		valid := make([]bool, 3)
		franking.VerifyTags(f.chain.Network, []franking.SignedTag{f.signedTag, tag, f.signedTag}, valid)
		single := tag.Verify(f.chain.Network)
		verdict := f.reportTrailer(f.chain.RunHops(tag, f.maskSeeds, nil)).Verdict
		if !slices.Equal(valid, []bool{true, expected, true}) || single != expected || (verdict == franking.VerdictVerified) != expected {
			t.Errorf("%s: batch = %v, single = %t, verdict = %s, expected validity %t", name, valid, single, verdict, expected)
		}
	}

	zero, secret, nonce := edwards25519.NewScalar(), generateScalar(t), generateScalar(t)
	publicPoint, noncePoint := new(edwards25519.Point).ScalarBaseMult(secret), new(edwards25519.Point).ScalarBaseMult(nonce)
	statement := franking.EncodeTagStatement(f.chain.Network, testRound, f.signedTag.Tag)
	cofactorlessRejectionCount := 0
	for _, encoding := range listSmallOrderEncodings(t) {
		torsion, err := new(edwards25519.Point).SetBytes(encoding[:])
		testutil.RequireNoError(t, err)
		mixedKey, mixedNonce := new(edwards25519.Point).Add(publicPoint, torsion), new(edwards25519.Point).Add(noncePoint, torsion)

		tag := signWithScalars(t, f, secret, nonce, publicPoint.Bytes(), mixedNonce.Bytes())
		checkTag("mixed-order R", tag, true)
		if !ed25519.Verify(tag.MemberKey[:], statement, tag.Signature[:]) {
			cofactorlessRejectionCount++
		}
		checkTag("mixed-order key", signWithScalars(t, f, secret, nonce, mixedKey.Bytes(), noncePoint.Bytes()), true)
		checkTag("small-order R", signWithScalars(t, f, secret, zero, publicPoint.Bytes(), encoding[:]), true)

		tag = signWithScalars(t, f, zero, nonce, encoding[:], noncePoint.Bytes())
		if !ed25519consensus.Verify(tag.MemberKey[:], statement, tag.Signature[:]) {
			t.Fatalf("test precondition: ZIP 215 must accept the forgery under key %x", encoding)
		}
		checkTag("small-order key", tag, false)
	}
	if cofactorlessRejectionCount == 0 {
		t.Error("test precondition: no case distinguishes ZIP 215 from cofactorless verification")
	}
	checkTag("non-canonical S", addGroupOrder(f.signedTag), false)
}

func TestValidatePublicKey(t *testing.T) {
	invalidKeys := append(listSmallOrderEncodings(t), [32]byte{2}) // y = 2 is not on the curve.
	for lowByte := 0xed; lowByte <= 0xff; lowByte++ {              // Every y >= 2^255 - 19.
		for _, highByte := range []byte{0x7f, 0xff} {
			invalidKeys = append(invalidKeys, [32]byte(slices.Concat([]byte{byte(lowByte)}, bytes.Repeat([]byte{0xff}, 30), []byte{highByte})))
		}
	}
	for _, key := range invalidKeys {
		if franking.ValidatePublicKey(key) == nil {
			t.Errorf("accepted key %x", key)
		}
	}
	for range 100 {
		_, key := franking.GenerateKey()
		testutil.RequireNoError(t, franking.ValidatePublicKey(key))
	}
}

func TestVerifyTagsReportsEachElement(t *testing.T) {
	f := newFixture(t, 1)
	tags := slices.Repeat([]franking.SignedTag{f.signedTag}, 193)
	tags[0].Round++
	tags[63].Tag[0] ^= 1
	tags[128].Signature[0] ^= 1
	_, tags[192].MemberKey = franking.GenerateKey()
	valid := make([]bool, len(tags))
	franking.VerifyTags(f.chain.Network, tags, valid)
	for i, actual := range valid {
		if expected := tags[i] == f.signedTag; actual != expected {
			t.Errorf("valid[%d] = %t, expected %t", i, actual, expected)
		}
	}
	franking.VerifyTags(repeatByte(9), tags, valid)
	if slices.Contains(valid, true) {
		t.Error("accepted a signature for another network")
	}
}

func BenchmarkVerifyTags(b *testing.B) {
	f := newFixture(b, 1)
	for _, test := range []struct{ tagCount, invalidCount int }{{1, 0}, {64, 0}, {64, 1}} {
		b.Run(fmt.Sprintf("tags=%d/invalid=%d", test.tagCount, test.invalidCount), func(b *testing.B) {
			tags, valid := slices.Repeat([]franking.SignedTag{f.signedTag}, test.tagCount), make([]bool, test.tagCount)
			for i := range test.invalidCount {
				tags[i].Round++
			}
			for b.Loop() {
				franking.VerifyTags(f.chain.Network, tags, valid)
			}
			b.ReportMetric(float64(b.Elapsed())/float64(b.N*test.tagCount), "ns/tag")
		})
	}
}
