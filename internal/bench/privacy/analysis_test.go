package privacy

import (
	"bytes"
	"crypto/sha256"
	"encoding/hex"
	"log/slog"
	"math"
	"math/rand/v2"
	"testing"

	"hushmarket.example/hush/franking"
	"hushmarket.example/hush/internal/role/mailbox/controlstate"
)

func TestStatisticsMatchKnownValues(t *testing.T) {
	for name, values := range map[string][2]float64{
		"Wilson, 0 of 100":      {estimateRate(0, 100).High, 0.0370},
		"Wilson, 50 of 100":     {estimateRate(50, 100).Low, 0.4038},
		"8 or more heads of 10": {computeBinomialTail(8, 10, 0.5), 56.0 / 1024},
	} {
		if math.Abs(values[0]-values[1]) > 1e-4 {
			t.Errorf("%s is %f, expected %f", name, values[0], values[1])
		}
	}
}

func TestOnlyTheMinimumSizeHidesQuietBuckets(t *testing.T) {
	options, random := Options{MemberCount: 2000, PairCount: 100, BucketCount: 16, RoundCount: 20_000, SessionRounds: 80}, rand.New(rand.NewPCG(1, 2))
	plan := drawSchedule(random, options)
	for _, padding := range []controlstate.Padding{{MeanExtraCount: 2}, defaultPadding} {
		if ranking, expected := modelDisclosure(random, options, plan, burstLoad{}, padding).Disclosure, padding != defaultPadding; ranking.IsAboveChance != expected {
			t.Errorf("the ranking is %+v, expected IsAboveChance to be %t", ranking, expected)
		}
	}
}

func TestRequiredRoundsMatchClosedForms(t *testing.T) {
	padding, random := controlstate.Padding{MinHintCount: 8, MeanExtraCount: 2}, rand.New(rand.NewPCG(1, 2))
	extraCounts := sampleExtraCounts(random, padding)
	// Only an index of the minimum size is informative, and a write lowers its probability from 1/3 to 0.
	// With a write in every round, the error is (2/3)^n / 2. Otherwise two binomial counts are compared.
	for _, test := range []struct{ writeProbability, expected float64 }{
		{1, 6},
		{0.05, 1.645 * 1.645 * (1.0/3*2/3 + 0.95/3*2.05/3) / (0.05 / 3 * 0.05 / 3)},
	} {
		sizes := scenario{writeCount: 1, writeProbability: test.writeProbability, isFilled: true}.computeIndexSizes(padding, extraCounts)
		if roundCount := countRequiredRounds(random, sizes); math.Abs(float64(roundCount)/test.expected-1) > 0.02 {
			t.Errorf("at a write probability of %v, the round count is %d, expected %.0f", test.writeProbability, roundCount, test.expected)
		}
	}
}

func TestArrivalAnalysesFindDelayedRealSubmissions(t *testing.T) {
	const memberCount, roundCount = 40, 400
	for _, delay := range []float32{0, 0.02} {
		random := rand.New(rand.NewPCG(1, 2))
		view := &entryView{submissions: make([][]submission, roundCount), buckets: make([]int, memberCount)}
		withoutCover := &entryView{submissions: make([][]submission, roundCount), buckets: view.buckets}
		var pairs []pair
		for first := 0; first < memberCount; first += 2 {
			pairs = append(pairs, pair{first, first + 1})
			var isReal [2]bool
			for roundIndex := range roundCount {
				isReal = [2]bool{random.IntN(10) == 0, isReal[0]}
				for side := range isReal {
					submitted := submission{first + side, 2, random.Float32() / 100}
					if isReal[side] {
						submitted.position += delay
						withoutCover.submissions[roundIndex] = append(withoutCover.submissions[roundIndex], submitted)
					}
					view.submissions[roundIndex] = append(view.submissions[roundIndex], submitted)
				}
			}
		}
		ranking, separation := rankPartners("", correlateSeries(view.computeArrivalResiduals(), []float32{0, 1}), pairs), compareArrivals(view, withoutCover)
		if expected := delay > 0; ranking.IsAboveChance != expected || separation.IsSeparated != expected {
			t.Errorf("with a delay of %v, the results are %+v and %+v", delay, ranking, separation)
		}
	}
}

// drawConfoundedArrivals returns views in which a session's first submission is late, and its second is usually real.
// Every real submission is also late by delay.
func drawConfoundedArrivals(random *rand.Rand, delay float32) (view, withoutCover *entryView) {
	options := Options{MemberCount: 100, RoundCount: 100, SessionRounds: 8}
	view = &entryView{submissions: make([][]submission, options.RoundCount), buckets: make([]int, options.MemberCount)}
	withoutCover = &entryView{submissions: make([][]submission, options.RoundCount), buckets: view.buckets}
	for member := range options.MemberCount {
		for _, session := range drawSessions(random, options) {
			for roundIndex := session.start; roundIndex < session.end; roundIndex++ {
				submitted, realProbability := submission{member, 1, 0.2 + random.Float32()/10}, 0.2
				switch roundIndex - session.start {
				case 0:
					submitted.position += 0.5
				case 1:
					realProbability = 0.8
				}
				if random.Float64() < realProbability {
					submitted.position += delay
					withoutCover.submissions[roundIndex] = append(withoutCover.submissions[roundIndex], submitted)
				}
				view.submissions[roundIndex] = append(view.submissions[roundIndex], submitted)
			}
		}
	}
	return view, withoutCover
}

func TestArrivalIntervalIsCalibratedUnderReconnections(t *testing.T) {
	const trialCount = 200
	for _, test := range []struct {
		delay float32
		// expectedShares are those of the intervals below 0.5, and above it.
		expectedShares [2]float64
	}{{0, [2]float64{0.025, 0.025}}, {-0.01, [2]float64{1, 0}}, {0.01, [2]float64{0, 1}}} {
		var shares [2]float64
		random := rand.New(rand.NewPCG(1, 2))
		for range trialCount {
			if auc := compareArrivals(drawConfoundedArrivals(random, test.delay)).AUC; auc.High < 0.5 {
				shares[0] += 1.0 / trialCount
			} else if auc.Low > 0.5 {
				shares[1] += 1.0 / trialCount
			}
		}
		if max(math.Abs(shares[0]-test.expectedShares[0]), math.Abs(shares[1]-test.expectedShares[1])) > 0.03 {
			t.Errorf("with a delay of %v, the shares of the intervals below and above 0.5 are %.3f, expected %v", test.delay, shares, test.expectedShares)
		}
	}
}

func TestScannerFindsLoggedSecrets(t *testing.T) {
	key, address, unrelated := sha256.Sum256([]byte("key")), sha256.Sum256([]byte("address")), sha256.Sum256(nil)
	secrets := buildSecretScanner(map[[32]byte]int{key: 0}, []recordedRound{{operations: []operation{{address: address}}}})
	for expected, values := range map[string][]any{
		"a member key":           {key, key[:], hex.EncodeToString(key[:8])},
		"a member's fingerprint": {franking.FormatFingerprint(key)},
		"a mailbox address":      {address, address[:]},
		"message text":           {messageText, []byte(messageText)},
		"":                       {unrelated, unrelated[:]},
	} {
		for _, value := range values {
			var output bytes.Buffer
			for _, handler := range []slog.Handler{slog.NewTextHandler(&output, nil), slog.NewJSONHandler(&output, nil)} {
				output.Reset()
				slog.New(handler).Info("event", "value", value)
				if label := secrets.findPattern(output.Bytes()); label != expected {
					t.Errorf("found %q in %s, expected %q", label, output.Bytes(), expected)
				}
			}
		}
	}
}
