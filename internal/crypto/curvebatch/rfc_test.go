package curvebatch

import (
	"crypto/ed25519"
	"encoding/hex"
	"slices"
	"testing"

	"hushmarket.example/hush/internal/testutil"
)

func decodeHex(text string) []byte { return testutil.RequireValue(hex.DecodeString(text)) }

// fillLanes repeats value, so that every lane of a kernel computes it.
func fillLanes[T any](value T) []T { return slices.Repeat([]T{value}, laneCount) }

// The examples are from RFC 7748, sections 5.2 and 6.1.
func TestX25519MatchesRFC7748(t *testing.T) {
	const basePoint = "0900000000000000000000000000000000000000000000000000000000000000"
	const privateKey = "77076d0a7318a57d3c16c17251b26645df4c2f87ebc0992ab177fba51db92c2a"
	runOnEachBackend(t, func(t *testing.T) {
		for _, example := range [][3]string{
			{"a546e36bf0527c9d3b16154b82465edd62144c0ac1fc5a18506a2244ba449ac4", "e6db6867583030db3594c1a424b15f7c726624ec26b3353b10a903a6d0ab1c4c", "c3da55379de9c6908e94ea4df28d084f32eccf03491c71f754b4075577a28552"},
			{"4b66e9d4d1b4673c5ad22691957d6af5c11b6421e0ea01d42ca4169e7918ba0d", "e5210f12786811d3f4b7959d0538ae2c31dbe7106fc03c3efc4cd549c715a493", "95cbde9476e8907d7aade45cb4b873f88b595a68799fa152e6f8f7647aac7957"},
			{privateKey, basePoint, "8520f0098930a754748b7ddcb43ef75a0dbf3a0d26381af4eba4a98eaa9b4e6a"},
			{privateKey, "de9edb7d7b7dc1b4d35b61c2ece435373f8343c85b78674dadfc7e146f882b4f", "4a5d9d5ba4ce2de1728e3bf480350f25e07e21c947d19e3376f09b3c1e161742"},
		} {
			scalars, point, expected := fillLanes([32]byte(decodeHex(example[0]))), [32]byte(decodeHex(example[1])), fillLanes([32]byte(decodeHex(example[2])))
			variable, fixed := make([][32]byte, laneCount), make([][32]byte, laneCount)
			X25519(variable, scalars, fillLanes(point))
			X25519Fixed(fixed, scalars, fillLanes(NewFixedPoint(point)))
			if !slices.Equal(variable, expected) || !slices.Equal(fixed, expected) {
				t.Errorf("X25519 gave %x and X25519Fixed %x, expected %s", variable, fixed, example[2])
			}
		}
		scalars, points := fillLanes([32]byte{9}), fillLanes([32]byte{9})
		for range 1000 {
			outputs := make([][32]byte, laneCount)
			X25519(outputs, scalars, points)
			scalars, points = outputs, scalars
		}
		if expected := [32]byte(decodeHex("684cf59ba83309552800ef566f2f4d3c1c3887c49360e3875f2eb94d99532c51")); !slices.Equal(scalars, fillLanes(expected)) {
			t.Errorf("1,000 iterations gave %x, expected %x", scalars, expected)
		}
	})
}

// The examples are tests 1 to 3 of RFC 8032, section 7.1.
func TestEd25519MatchesRFC8032(t *testing.T) {
	runOnEachBackend(t, func(t *testing.T) {
		for _, example := range []struct{ seed, message, signature string }{
			{"9d61b19deffd5a60ba844af492ec2cc44449c5697b326919703bac031cae7f60", "", "e5564300c360ac729086e2cc806e828a84877f1eb8e5d974d873e065224901555fb8821590a33bacc61e39701cf9b46bd25bf5f0595bbe24655141438e7a100b"},
			{"4ccd089b28ff96da9db6c346ec114e0f5b8a319f35aba624da8cf6ed4fb8a6fb", "72", "92a009a9f0d4cab8720e820b5f642540a2b27b5416503f8fb3762223ebdb69da085ac1e43e15996e458f3613d0f11d8c387b2eaeb4302aeeb00d291612bb0c00"},
			{"c5aa8df43f9f837bedb7442f31dcb7b166d38535076f094b85ce3a2e0b4458f7", "af82", "6291d657deec24024827e69c3abe01a30ce548a284743a445e3680d7db5ac3ac18ff9b538d16f290ae67f760984dc6594a7c15e9716ed28dc027beceea1ec40a"},
		} {
			key, messages, expected := ed25519.NewKeyFromSeed(decodeHex(example.seed)), fillLanes(decodeHex(example.message)), fillLanes([64]byte(decodeHex(example.signature)))
			signatures := make([][64]byte, laneCount)
			if Sign(signatures, fillLanes(key), messages); !slices.Equal(signatures, expected) {
				t.Errorf("Sign gave %x, expected %s", signatures, example.signature)
			}
			expected[0][0] ^= 1
			for _, verify := range []func([]bool, [][32]byte, [][]byte, [][64]byte){Verify, VerifyCached, VerifyFrequent} {
				valid := make([]bool, laneCount)
				if verify(valid, fillLanes([32]byte(key[32:])), messages, expected); valid[0] || slices.Contains(valid[1:], false) {
					t.Errorf("the results are %v, expected only the altered first signature to fail", valid)
				}
			}
		}
	})
}
