package franking_test

import (
	"bytes"
	"crypto/rand"
	"fmt"
	"testing"

	"hushmarket.example/hush/franking"
	"hushmarket.example/hush/franking/frankingtest"
	"hushmarket.example/hush/internal/testutil"
)

func TestBatchRoundTrip(t *testing.T) {
	const messageCount, gapSize, gapByte = 67, 3, 0xee
	for commitmentBatch := 1; commitmentBatch <= franking.MaxCommitmentBatch; commitmentBatch *= 2 {
		t.Run(fmt.Sprint(commitmentBatch), func(t *testing.T) {
			f := newFixture(t, commitmentBatch)
			seeds := make([]franking.Seed, messageCount)
			tags := make([]franking.SignedTag, messageCount)
			var maskSeeds [franking.HopCount][]franking.MaskSeed
			for i := range seeds {
				sender, _ := frankingtest.NewMember()
				seeds[i] = franking.NewSeed()
				tags[i] = f.chain.SignTag(sender, testRound, seeds[i].ComputeTag(testRound, f.content))
				for hop, maskSeed := range seeds[i].DeriveMaskSeeds(testRound) {
					maskSeeds[hop] = append(maskSeeds[hop], maskSeed)
				}
			}

			stride := franking.InitialTrailerSize + gapSize
			trailers := make([]byte, messageCount*stride)
			testutil.RequireNoError(t, franking.BuildInitialTrailers(f.chain.Network, f.chain.EnvelopeKey, tags, maskSeeds[0], trailers, stride))
			for position := 1; position <= franking.HopCount; position++ {
				outputStride := f.chain.Layout.TrailerSizeAfter(position) + gapSize
				output := bytes.Repeat([]byte{gapByte}, messageCount*outputStride)
				committer := f.chain.NewCommitter(position, testRound)
				testutil.RequireNoError(t, committer.CommitAndMask(maskSeeds[position-1], trailers, stride, output, outputStride))
				trailers, stride = output, outputStride
			}

			for i, tag := range tags {
				element := trailers[i*stride:][:stride]
				if bytes.Count(element[stride-gapSize:], []byte{gapByte}) != gapSize {
					t.Fatalf("the bytes after trailer %d were overwritten", i)
				}
				report, err := f.verifier.VerifyMessage(testRound, seeds[i], f.content, element[:stride-gapSize], tag.MemberKey)
				testutil.RequireNoError(t, err)
				if outcome := f.verifier.VerifyReport(report, f.chain.EnvelopeKey); outcome.Sender != tag.MemberKey {
					t.Fatalf("message %d: outcome = %+v, expected its sender", i, outcome)
				}
			}
		})
	}
}

func TestCommitAndMaskIsDeterministic(t *testing.T) {
	const trailerCount, splitIndex, paddedGroupIndex = 37, 16, 32
	chain := frankingtest.NewChain()
	inputSize, outputSize := chain.Layout.TrailerSizeAfter(2), chain.Layout.TrailerSizeAfter(3)
	input := make([]byte, trailerCount*inputSize)
	rand.Read(input)
	commitRange := func(start, end int) []byte {
		output := make([]byte, (end-start)*outputSize)
		rand.Read(output) // The previous contents of output must not matter.
		maskSeeds := make([]franking.MaskSeed, end-start)
		testutil.RequireNoError(t, chain.NewCommitter(3, testRound).CommitAndMask(maskSeeds, input[start*inputSize:], inputSize, output, outputSize))
		return output
	}

	expected := commitRange(0, trailerCount)
	if !bytes.Equal(append(commitRange(0, splitIndex), commitRange(splitIndex, trailerCount)...), expected) {
		t.Error("a replay that is split at a group boundary gave different bytes")
	}
	chain.PaddingKey[0] ^= 1
	actual, boundary := commitRange(0, trailerCount), paddedGroupIndex*outputSize
	if !bytes.Equal(actual[:boundary], expected[:boundary]) || bytes.Equal(actual[boundary:], expected[boundary:]) {
		t.Error("expected PaddingKey to affect the partial group and no other")
	}
}

func TestCommitterRejectsInvalidArguments(t *testing.T) {
	for _, test := range []struct{ commitmentBatch, position int }{{-1, 1}, {0, 1}, {3, 1}, {128, 1}, {16, 0}, {16, 6}} {
		config := franking.CommitterConfig{Layout: franking.Layout{CommitmentBatch: test.commitmentBatch}, Position: test.position}
		if _, err := franking.NewCommitter(config); err == nil {
			t.Errorf("accepted %+v", test)
		}
	}
	committer, buffer := frankingtest.NewChain().NewCommitter(1, testRound), make([]byte, 2000)
	maskSeeds := make([]franking.MaskSeed, 2)
	for name, err := range map[string]error{
		"short input":  committer.CommitAndMask(maskSeeds, buffer[:1000], 1000, buffer, 1000),
		"short output": committer.CommitAndMask(maskSeeds, buffer, 1000, buffer[:1000], 1000),
		"short stride": committer.CommitAndMask(maskSeeds, buffer, 1, buffer, 1000),
	} {
		if err == nil {
			t.Errorf("accepted a %s", name)
		}
	}
}

func BenchmarkCommitAndMask(b *testing.B) {
	const trailerCount, position = 256, 3
	for commitmentBatch := 1; commitmentBatch <= franking.MaxCommitmentBatch; commitmentBatch *= 2 {
		b.Run(fmt.Sprint("batch=", commitmentBatch), func(b *testing.B) {
			chain := newFixture(b, commitmentBatch).chain
			inputSize, outputSize := chain.Layout.TrailerSizeAfter(position-1), chain.Layout.TrailerSizeAfter(position)
			input, output := make([]byte, trailerCount*inputSize), make([]byte, trailerCount*outputSize)
			committer, maskSeeds := chain.NewCommitter(position, testRound), make([]franking.MaskSeed, trailerCount)
			for b.Loop() {
				testutil.RequireNoError(b, committer.CommitAndMask(maskSeeds, input, inputSize, output, outputSize))
			}
			b.ReportMetric(float64(b.Elapsed())/float64(b.N*trailerCount), "ns/trailer")
			b.ReportMetric(float64(chain.Layout.TrailerSize()), "bytes/trailer")
		})
	}
}
