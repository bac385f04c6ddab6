package franking_test

import (
	"bytes"
	"crypto/hmac"
	"crypto/sha256"
	"fmt"
	"slices"
	"testing"

	"hushmarket.example/hush/franking"
	"hushmarket.example/hush/internal/crypto/symmetric"
	"hushmarket.example/hush/internal/testutil"
)

// This file compares Hush's trailer with that of the base scheme of Onion Franking (Gregoire,
// Pierce and Eskandarian, NDSS 2025), built from the same primitives. That trailer is
// tag || context || MAC || checksum. Only the first hop attests, and the others only mask.
const (
	macOffset      = franking.TagSize + 32 // The context is the sender's key.
	checksumOffset = macOffset + sha256.Size
	macTrailerSize = checksumOffset + sha256.Size
)

type (
	macTrailer [macTrailerSize]byte
	macReport  [checksumOffset]byte // The checksum is only for the recipient.
)

// buildMACTrailer is the work of all five hops.
func buildMACTrailer(f *fixture) (trailer macTrailer) {
	copy(trailer[:], f.signedTag.Tag[:])
	copy(trailer[franking.TagSize:], f.senderKey[:])
	*(*[32]byte)(trailer[macOffset:]) = symmetric.ComputeMAC(f.chain.EnvelopeKey[:], trailer[:macOffset])
	*(*[32]byte)(trailer[checksumOffset:]) = sha256.Sum256(trailer[:checksumOffset])
	trailer.applyMasks(f.maskSeeds)
	return trailer
}

func (m *macTrailer) applyMasks(maskSeeds [franking.HopCount]franking.MaskSeed) {
	for _, maskSeed := range maskSeeds {
		symmetric.XORKeyStream(maskSeed, [16]byte{}, m[:])
	}
}

func (m *macReport) matchesContent(f *fixture) bool {
	tag := f.seed.ComputeTag(testRound, f.content)
	return hmac.Equal(tag[:], m[:franking.TagSize])
}

// receiveMACTrailer unmasks trailer. The recipient cannot check its MAC.
func receiveMACTrailer(f *fixture, trailer macTrailer) (report macReport, isValid bool) {
	trailer.applyMasks(f.seed.DeriveMaskSeeds(testRound))
	report = macReport(trailer[:])
	return report, report.matchesContent(f) && sha256.Sum256(report[:]) == [32]byte(trailer[checksumOffset:])
}

func verifyMACReport(f *fixture, report macReport) bool {
	mac := symmetric.ComputeMAC(f.chain.EnvelopeKey[:], report[:macOffset])
	return report.matchesContent(f) && hmac.Equal(mac[:], report[macOffset:])
}

func TestMACTrailerAcceptsOnlyTheGenuineMessage(t *testing.T) {
	f := newFixture(t, 1)
	trailer := buildMACTrailer(f)
	report, isValid := receiveMACTrailer(f, trailer)
	if !isValid || !verifyMACReport(f, report) || [32]byte(report[franking.TagSize:]) != f.senderKey {
		t.Fatal("the genuine message does not verify against its sender")
	}
	if bytes.Contains(trailer[:], f.senderKey[:]) {
		t.Error("the masked trailer contains the sender's key")
	}
	for index := range macTrailerSize {
		alteredTrailer, alteredReport := trailer, report
		alteredTrailer[index] ^= 1
		alteredReport[index%len(report)] ^= 1
		if _, isValid := receiveMACTrailer(f, alteredTrailer); isValid || verifyMACReport(f, alteredReport) {
			t.Errorf("accepted an alteration of byte %d", index)
		}
	}
}

// runStep benchmarks step, which processes messageCount messages and reports whether it succeeded.
func runStep(b *testing.B, name string, messageCount, trailerSize int, step func() bool) {
	b.Run(name, func(b *testing.B) {
		for b.Loop() {
			if !step() {
				b.Fatal("the step failed for a genuine message")
			}
		}
		b.ReportMetric(float64(b.Elapsed())/float64(b.N*messageCount), "ns/message")
		b.ReportMetric(float64(trailerSize), "bytes/trailer")
	})
}

// newHopsStep returns the franking work of all five hops for messageCount messages,
// with the entry's signature verification and envelope.
func newHopsStep(b *testing.B, f *fixture, messageCount int) func() bool {
	stride := len(f.trailer)
	input, output := make([]byte, messageCount*stride), make([]byte, messageCount*stride)
	tags, valid := slices.Repeat([]franking.SignedTag{f.signedTag}, messageCount), make([]bool, messageCount)
	var committers [franking.HopCount]*franking.Committer
	var maskSeeds [franking.HopCount][]franking.MaskSeed
	for hop := range committers {
		committers[hop], maskSeeds[hop] = f.chain.NewCommitter(hop+1, testRound), slices.Repeat(f.maskSeeds[hop:hop+1], messageCount)
	}
	step := func() bool {
		franking.VerifyTags(f.chain.Network, tags, valid)
		testutil.RequireNoError(b, franking.BuildInitialTrailers(f.chain.Network, f.chain.EnvelopeKey, tags, maskSeeds[0], output, stride))
		for hop, committer := range committers {
			input, output = output, input
			testutil.RequireNoError(b, committer.CommitAndMask(maskSeeds[hop], input, stride, output, stride))
		}
		return !slices.Contains(valid, false)
	}
	step()
	testutil.RequireNoError(b, f.receiveTrailer(output[:stride]))
	return step
}

func BenchmarkTrailerSchemes(b *testing.B) {
	b.Run("mac", func(b *testing.B) {
		f := newFixture(b, 1)
		trailer := buildMACTrailer(f)
		report, _ := receiveMACTrailer(f, trailer)
		runStep(b, "hops", 1, macTrailerSize, func() bool { return buildMACTrailer(f) == trailer })
		runStep(b, "recipient", 1, macTrailerSize, func() bool {
			_, isValid := receiveMACTrailer(f, trailer)
			return isValid
		})
		runStep(b, "moderation", 1, macTrailerSize, func() bool { return verifyMACReport(f, report) })
	})
	for _, commitmentBatch := range []int{1, 4, 8, 16} {
		b.Run(fmt.Sprint("batch=", commitmentBatch), func(b *testing.B) {
			const messageCount = 256
			f := newFixture(b, commitmentBatch)
			runStep(b, "hops", messageCount, len(f.trailer), newHopsStep(b, f, messageCount))
			runStep(b, "recipient", 1, len(f.trailer), func() bool { return f.receiveTrailer(f.trailer) == nil })
			runStep(b, "moderation", 1, len(f.trailer), func() bool { return f.reportTrailer(f.trailer).Verdict == franking.VerdictVerified })
		})
	}
}
