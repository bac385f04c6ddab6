package franking_test

import (
	"bytes"
	"crypto/ed25519"
	"encoding/hex"
	"encoding/json"
	"os"
	"testing"

	"hushmarket.example/hush/franking"
	"hushmarket.example/hush/franking/frankingtest"
	"hushmarket.example/hush/internal/testutil"
)

func repeatByte(value byte) [32]byte { return [32]byte(bytes.Repeat([]byte{value}, 32)) }

// The expected values come from a separate implementation of docs/protocol.md.
func TestVectors(t *testing.T) {
	file, err := os.ReadFile("testdata/vectors.json")
	testutil.RequireNoError(t, err)
	var expected map[string]string
	testutil.RequireNoError(t, json.Unmarshal(file, &expected))

	const round = 0x0102030405060708
	chain := &frankingtest.Chain{
		Layout: franking.Layout{CommitmentBatch: 4}, Network: repeatByte(1), EnvelopeKey: repeatByte(2), PaddingKey: repeatByte(3),
	}
	for i := range chain.PrivateKeys {
		chain.PrivateKeys[i] = repeatByte(0x11 + byte(i))
	}
	memberPrivateKey, seed := repeatByte(4), franking.Seed(repeatByte(5))
	memberKey := franking.DerivePublicKey(memberPrivateKey)
	content := encodeContent(t, franking.Content{Kind: franking.KindContactRequest, Name: "Ana", Text: "hello"})

	tag := seed.ComputeTag(round, content)
	trailer := chain.BuildTrailer(ed25519.NewKeyFromSeed(memberPrivateKey[:]), round, seed, content)
	report, err := chain.NewVerifier().VerifyMessage(round, seed, content, trailer, memberKey)
	testutil.RequireNoError(t, err)
	outcome := chain.NewVerifier().VerifyReport(report, chain.EnvelopeKey)

	for name, actual := range map[string]string{
		"content":     hex.EncodeToString(content),
		"tag":         hex.EncodeToString(tag[:]),
		"trailer":     hex.EncodeToString(trailer),
		"report":      hex.EncodeToString(encodeReport(t, report)),
		"message_id":  hex.EncodeToString(outcome.MessageID[:]),
		"fingerprint": franking.FormatFingerprint(outcome.Sender),
	} {
		if actual != expected[name] {
			t.Errorf("%s = %s, expected %s", name, actual, expected[name])
		}
	}
}
