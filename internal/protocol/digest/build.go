package digest

import (
	"math/rand/v2"
	"slices"

	"hushmarket.example/hush/internal/base/golomb"
	"hushmarket.example/hush/internal/crypto/symmetric"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/onion"
)

// Numbers on which the mailbox tier's replicas must agree. See journal/digests.md.
const (
	// meanExtraCount is the mean of a geometric number of dummies. They blur a count that the entry has raised to a level.
	meanExtraCount = 4
	// A group digest has at least shortGroupLevel hints for each short span, or maxGroupFloor if that is less.
	shortGroupLevel = 64
	maxGroupFloor   = 1024
	// Each further level of a group digest is larger by one part in groupLevelDivisor.
	groupLevelDivisor = 16
	// A digest of more mailboxes is incomplete, so that it fits a frame. At the first, 1 in 32 addresses matches falsely.
	maxBucketCount = 1 << 19
	maxGroupCount  = 1 << 21
)

// A Draft is a digest without its hints.
type Draft struct {
	// Secret never leaves the mailbox tier.
	Secret []byte
	Spans  Spans
	Span   Span
	// Tokens may repeat. Building a digest reorders them.
	Tokens []Token
}

// BuildBucketDigest completes header, which has no span and no hints, and returns it. committedRounds is ascending.
// level must not depend on the bucket. Up to that many mailboxes, the number of hints does not either.
func (d Draft) BuildBucketDigest(header *hushpb.Digest, committedRounds []uint64, level int) *hushpb.Digest {
	nextRound := d.Span.FirstRound
	for _, round := range committedRounds {
		if round > nextRound || len(header.RunLengths) == 0 {
			header.RunLengths = append(header.RunLengths, uint32(round-nextRound), 0)
		}
		header.RunLengths[len(header.RunLengths)-1]++
		nextRound = round + 1
	}
	return d.addHints(header, maxBucketCount, func(mailboxCount, extraCount int) int {
		return max(mailboxCount, min(level, maxBucketCount), 1) + extraCount
	})
}

// BuildGroupDigest pads to the least level that holds the mailboxes and some noise.
func (d Draft) BuildGroupDigest(isIncomplete bool) *hushpb.Digest {
	header := &hushpb.Digest{Bucket: onion.BucketBroadcast, IsIncomplete: isIncomplete}
	return d.addHints(header, maxGroupCount, func(mailboxCount, extraCount int) int {
		return d.Spans.computeGroupLevel(d.Span.CountRounds(), mailboxCount+extraCount)
	})
}

func (s Spans) computeGroupLevel(roundCount uint64, hintCount int) int {
	level := int(min(shortGroupLevel*((roundCount+s.ShortRounds-1)/s.ShortRounds), maxGroupFloor))
	for level < hintCount {
		level += level / groupLevelDivisor
	}
	return level
}

// addHints derives the salt and the dummies from the secret and from all content. So a repeated build gives the same
// bytes, and a build with other content, as after a rollback, shares neither its real hints nor its dummies.
func (d Draft) addHints(document *hushpb.Digest, maxCount int, computeSize func(mailboxCount, extraCount int) int) *hushpb.Digest {
	slices.SortFunc(d.Tokens, CompareTokens)
	tokens := make([]byte, 0, len(d.Tokens)*TokenSize)
	for index := range d.Tokens {
		if index == 0 || d.Tokens[index] != d.Tokens[index-1] {
			tokens = append(tokens, d.Tokens[index][:]...)
		}
	}
	if document.IsIncomplete = document.IsIncomplete || len(tokens) > maxCount*TokenSize; document.IsIncomplete {
		tokens = nil
	}
	document.Version, document.FirstRound, document.RoundCount = Version, d.Span.FirstRound, uint32(d.Span.CountRounds())
	document.Hints = tokens
	noise := rand.NewChaCha8(symmetric.ComputeMAC(d.Secret, []byte(labelNoise), hushpb.Marshal(document)))
	document.Salt = make([]byte, saltSize)
	_, _ = noise.Read(document.Salt) // It never fails.
	extraCount := 0
	for noise.Uint64()%(meanExtraCount+1) != 0 {
		extraCount++
	}
	document.HintCount = uint32(computeSize(len(tokens)/TokenSize, extraCount))

	hints, values := d.Spans.newHints(document), make([]uint32, 0, document.HintCount)
	block := hints.newCipher()
	for token := range slices.Chunk(tokens, TokenSize) {
		values = append(values, hints.computeHint(block, (*Token)(token)))
	}
	// Equal hints are all kept, so real ones and dummies have one distribution.
	for len(values) < int(document.HintCount) {
		values = append(values, uint32(noise.Uint64()%hints.limit))
	}
	slices.Sort(values)
	document.Hints = golomb.Encode(values, hints.limit)
	return document
}
