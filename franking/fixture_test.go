package franking_test

import (
	"crypto/ed25519"
	"testing"

	"hushmarket.example/hush/franking"
	"hushmarket.example/hush/franking/frankingtest"
	"hushmarket.example/hush/internal/crypto/kernels"
	"hushmarket.example/hush/internal/testutil"
)

func init() { kernels.Enable() }

const testRound = 1000

// fixture is one honest message and all the keys of its network.
type fixture struct {
	chain     *frankingtest.Chain
	verifier  franking.Verifier
	sender    ed25519.PrivateKey
	senderKey [32]byte
	seed      franking.Seed
	maskSeeds [franking.HopCount]franking.MaskSeed
	content   []byte
	signedTag franking.SignedTag
	trailer   []byte
}

func newFixture(t testing.TB, commitmentBatch int) *fixture {
	f := &fixture{chain: frankingtest.NewChain(), seed: franking.NewSeed()}
	f.chain.Layout.CommitmentBatch = commitmentBatch
	f.verifier = f.chain.NewVerifier()
	f.sender, f.senderKey = frankingtest.NewMember()
	f.maskSeeds = f.seed.DeriveMaskSeeds(testRound)
	f.content = encodeText(t, "the meeting is at seven")
	f.signedTag = f.chain.SignTag(f.sender, testRound, f.seed.ComputeTag(testRound, f.content))
	f.trailer = f.chain.RunHops(f.signedTag, f.maskSeeds, nil)
	return f
}

// receiveTrailer returns the recipient's error for the message with trailer.
func (f *fixture) receiveTrailer(trailer []byte) error {
	_, err := f.verifier.VerifyMessage(testRound, f.seed, f.content, trailer, f.senderKey)
	return err
}

func (f *fixture) assembleReport(trailer []byte) franking.Report {
	return frankingtest.AssembleReport(testRound, f.seed, f.content, trailer)
}

// reportTrailer returns moderation's outcome for the message with trailer.
func (f *fixture) reportTrailer(trailer []byte) franking.Outcome {
	return f.verifier.VerifyReport(f.assembleReport(trailer), f.chain.EnvelopeKey)
}

// decideReport returns moderation's verdict for an encoded report.
func (f *fixture) decideReport(encoded []byte) franking.Verdict {
	report, err := franking.ParseReport(encoded)
	if err != nil {
		return franking.VerdictRejected
	}
	return f.verifier.VerifyReport(report, f.chain.EnvelopeKey).Verdict
}

func encodeText(t testing.TB, text string) []byte {
	return encodeContent(t, franking.Content{Kind: franking.KindText, Text: text})
}

func encodeContent(t testing.TB, content franking.Content) []byte {
	t.Helper()
	encoded, err := content.Encode()
	testutil.RequireNoError(t, err)
	return encoded
}

func encodeReport(t testing.TB, report franking.Report) []byte {
	t.Helper()
	encoded, err := report.Encode()
	testutil.RequireNoError(t, err)
	return encoded
}
