package franking_test

import (
	"bytes"
	"crypto/ed25519"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"hushmarket.example/hush/franking"
	"hushmarket.example/hush/franking/frankingtest"
	"hushmarket.example/hush/internal/testutil"
)

func TestReportRoundTrip(t *testing.T) {
	f := newFixture(t, franking.MaxCommitmentBatch)
	largestSize := 0
	for _, content := range reportableContents {
		encoded := encodeReport(t, f.chain.BuildReport(f.sender, testRound, content))
		largestSize = max(largestSize, len(encoded))
		original := bytes.Clone(encoded)
		report, err := franking.ParseReport(encoded)
		testutil.RequireNoError(t, err)
		outcome := f.verifier.VerifyReport(report, f.chain.EnvelopeKey)
		if outcome.Verdict != franking.VerdictVerified || outcome.Sender != f.senderKey || outcome.Content != content {
			t.Errorf("kind %s: outcome = %+v, expected the sender and the exact content", content.Kind, outcome)
		}
		if !bytes.Equal(encoded, original) {
			t.Error("verification modified its input")
		}
	}
	if largestSize != franking.MaxReportSize {
		t.Errorf("the largest report has %d bytes, expected %d", largestSize, franking.MaxReportSize)
	}
}

func TestEveryAlterationIsRejected(t *testing.T) {
	f := newFixture(t, 16)
	genuine := encodeReport(t, f.assembleReport(f.trailer))
	// The second report shares the sender, round, seed and size, and so the masks.
	otherContent := bytes.ToUpper(f.content)
	other := encodeReport(t, frankingtest.AssembleReport(testRound, f.seed, otherContent, f.chain.BuildTrailer(f.sender, testRound, f.seed, otherContent)))
	checkReport := func(name string, offset int, encoded []byte) {
		expected := franking.VerdictRejected
		if bytes.Equal(encoded, genuine) || bytes.Equal(encoded, other) {
			expected = franking.VerdictVerified
		}
		if actual := f.decideReport(encoded); actual != expected {
			t.Fatalf("%s at offset %d: verdict = %s, expected %s", name, offset, actual, expected)
		}
	}

	for offset := range genuine {
		for bit := range 8 {
			flipped := bytes.Clone(genuine)
			flipped[offset] ^= 1 << bit
			checkReport("bit flip", offset, flipped)
		}
		checkReport("truncation", offset, genuine[:offset])
		checkReport("prefix removal", offset, genuine[offset:])
		checkReport("zero extension", offset, slices.Concat(genuine, make([]byte, offset+1)))
		checkReport("extension", offset, slices.Concat(genuine, other[:offset+1]))
		checkReport("splice", offset, slices.Concat(genuine[:offset], other[offset:]))
		checkReport("reverse splice", offset, slices.Concat(other[:offset], genuine[offset:]))
	}
}

// Equal sibling leaves would leave a bit of the leaf index unauthenticated, if
// the leaf hash did not cover the index.
func TestLeafIndexIsAuthenticatedForDuplicateInputs(t *testing.T) {
	f := newFixture(t, 2)
	var input []byte
	f.chain.RunHops(f.signedTag, f.maskSeeds, func(position int, trailer []byte) {
		if position == franking.HopCount-1 {
			input = trailer
		}
	})
	size := f.chain.Layout.TrailerSize()
	output, maskSeeds := make([]byte, 2*size), slices.Repeat(f.maskSeeds[franking.HopCount-1:], 2)
	testutil.RequireNoError(t, f.chain.NewCommitter(franking.HopCount, testRound).CommitAndMask(maskSeeds, bytes.Repeat(input, 2), len(input), output, size))
	testutil.RequireNoError(t, f.receiveTrailer(output[:size]))
	output[len(input)-franking.SenderBindingSize+franking.SignatureSize] ^= 1
	requireInvalidChain(t, f, "flipped leaf index", output[:size])
}

// mutateReport returns a random alteration of an element of corpus. All
// elements have the same size.
func mutateReport(random *rand.Rand, corpus [][]byte) []byte {
	report, otherReport := bytes.Clone(corpus[random.IntN(len(corpus))]), corpus[random.IntN(len(corpus))]
	start := random.IntN(len(report))
	end := start + 1 + random.IntN(len(report)-start)
	switch random.IntN(7) {
	case 0:
		for range 1 + random.IntN(4) {
			report[random.IntN(len(report))] ^= 1 << random.IntN(8)
		}
	case 1:
		for i := start; i < end; i++ {
			report[i] = byte(random.Uint32())
		}
	case 2:
		clear(report[start:end])
	case 3:
		copy(report[start:end], otherReport[start:])
	case 4:
		copy(report[start:end], otherReport[random.IntN(len(otherReport)):])
	case 5:
		report = slices.Delete(report, start, end)
	case 6:
		report = slices.Insert(report, start, otherReport[start:end]...)
	}
	return report
}

func chooseMutationCount() int64 {
	if testing.Short() || testutil.IsRaceEnabled() || runtime.GOMAXPROCS(0) < 8 {
		return 10_000
	}
	return 1_000_000
}

func TestMutatedAndForgedReportsAreRejected(t *testing.T) {
	f := newFixture(t, 16)
	var corpus [][]byte
	isGenuine := map[string]bool{}
	content := franking.Content{Kind: franking.KindText, Text: "a threat"}
	for i := range 20 {
		genuine := encodeReport(t, f.chain.BuildReport(f.sender, testRound, content))
		isGenuine[string(genuine)] = true
		// The forger has every secret except one hop's franking key.
		forger := *f.chain
		forger.PrivateKeys[i%franking.HopCount], _ = franking.GenerateKey()
		corpus = append(corpus, genuine, encodeReport(t, forger.BuildReport(f.sender, testRound, content)))
	}

	mutationCount := chooseMutationCount()
	var rejectedCount atomic.Int64
	var workers sync.WaitGroup
	for worker := range runtime.GOMAXPROCS(0) {
		workers.Go(func() {
			random := rand.New(rand.NewPCG(1, uint64(worker)))
			for rejectedCount.Load() < mutationCount && !t.Failed() {
				report, expected := mutateReport(random, corpus), franking.VerdictRejected
				if isGenuine[string(report)] {
					expected = franking.VerdictVerified
				}
				if actual := f.decideReport(report); actual != expected {
					t.Errorf("verdict = %s, expected %s, for report %x under keys %x", actual, expected, report, *f.chain)
				} else if actual == franking.VerdictRejected {
					rejectedCount.Add(1)
				}
			}
		})
	}
	workers.Wait()
	t.Logf("rejected %d mutated and forged reports", rejectedCount.Load())
}

// FuzzParseReport uses fixed keys, so that all fuzzing processes share one genuine report.
func FuzzParseReport(f *testing.F) {
	chain := &frankingtest.Chain{Layout: franking.Layout{CommitmentBatch: 2}}
	verifier, content := chain.NewVerifier(), encodeText(f, "text")
	trailer := chain.BuildTrailer(ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)), testRound, franking.Seed{}, content)
	genuine := encodeReport(f, frankingtest.AssembleReport(testRound, franking.Seed{}, content, trailer))
	f.Add(genuine)
	f.Add(trailer[1:])
	f.Add(encodeReport(f, franking.Pair{Contents: [2][]byte{content}}.Open(frankingtest.AssembleReport(testRound, franking.Seed{}, content, trailer), 0)))
	f.Add([]byte{})
	f.Fuzz(func(t *testing.T, encoded []byte) {
		if _, err := verifier.VerifyMessage(testRound, franking.Seed{}, content, encoded, [32]byte{}); err == nil {
			t.Fatal("accepted the input as a trailer of the zero author key")
		}
		report, err := franking.ParseReport(encoded)
		if err != nil {
			return
		}
		if !bytes.Equal(encodeReport(t, report), encoded) {
			t.Fatal("accepted a non-canonical encoding")
		}
		if verdict := verifier.VerifyReport(report, chain.EnvelopeKey).Verdict; (verdict != franking.VerdictRejected) != bytes.Equal(encoded, genuine) {
			t.Fatalf("verdict = %s, expected a rejection of exactly the altered reports", verdict)
		}
	})
}

func BenchmarkVerifyReport(b *testing.B) {
	f := newFixture(b, 16)
	genuine := encodeReport(b, f.assembleReport(f.trailer))
	alteredText, alteredChain := bytes.Clone(genuine), bytes.Clone(genuine)
	alteredText[len(genuine)-1] ^= 1
	alteredChain[len(genuine)-len(f.content)-1] ^= 1
	for name, report := range map[string][]byte{"genuine": genuine, "altered_text": alteredText, "altered_chain": alteredChain} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				f.decideReport(report)
			}
		})
	}
}
