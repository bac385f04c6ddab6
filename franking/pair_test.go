package franking_test

import (
	"bytes"
	"strings"
	"testing"

	"hushmarket.example/hush/franking"
	"hushmarket.example/hush/internal/testutil"
)

// buildPairReports franks contents in one trailer, and returns the report of each.
func (f *fixture) buildPairReports(t testing.TB, secret franking.Seed, contents [2][]byte) (reports [2]franking.Report) {
	pair := franking.Pair{Secret: secret, Contents: contents}
	seed, committed := pair.Commit()
	verified, err := f.verifier.VerifyMessage(testRound, seed, committed, f.chain.BuildTrailer(f.sender, testRound, seed, committed), f.senderKey)
	testutil.RequireNoError(t, err)
	return [2]franking.Report{pair.Open(verified, 0), pair.Open(verified, 1)}
}

func TestEachContentOfAPairHasItsOwnReport(t *testing.T) {
	f := newFixture(t, franking.MaxCommitmentBatch)
	contents := [2]franking.Content{
		{Kind: franking.KindText, Text: strings.Repeat("t", franking.MaxTextSize)}, {Kind: franking.KindDisplayName, Text: "Alice Organizer"},
	}
	messageIDs := map[[32]byte]bool{}
	for index, report := range f.buildPairReports(t, f.seed, [2][]byte{encodeContent(t, contents[0]), encodeContent(t, contents[1])}) {
		encoded := encodeReport(t, report)
		if bytes.Contains(encoded, []byte(contents[1-index].Text[:15])) || bytes.Contains(encoded, f.seed[:]) || len(encoded) > franking.MaxReportSize {
			t.Errorf("report %d has %d bytes, and holds the other content or the secret", index, len(encoded))
		}
		outcome := f.verifier.VerifyReport(testutil.RequireValue(franking.ParseReport(encoded)), f.chain.EnvelopeKey)
		if outcome.Verdict != franking.VerdictVerified || outcome.Sender != f.senderKey || outcome.Content != contents[index] {
			t.Errorf("report %d: verdict = %s, expected the sender and the exact content", index, outcome.Verdict)
		}
		messageIDs[outcome.MessageID] = true
	}
	if len(messageIDs) != 2 {
		t.Error("both reports have one MessageID, so the second would count as a repetition")
	}
}

// A moderator who guesses the other content must also guess its salt.
func TestPairOpeningDependsOnTheSecret(t *testing.T) {
	f := newFixture(t, 1)
	first, second := f.buildPairReports(t, f.seed, [2][]byte{f.content}), f.buildPairReports(t, franking.NewSeed(), [2][]byte{f.content})
	if first[0].Opening.OtherDigest == second[0].Opening.OtherDigest || first[0].Opening.Salt == first[1].Opening.Salt {
		t.Error("the digest of an empty content is recognizable, or both contents have one salt")
	}
	if verdict := f.decideReport(encodeReport(t, first[1])); verdict != franking.VerdictRejected {
		t.Errorf("the report of the empty content has the verdict %s, expected rejected", verdict)
	}
}

func TestEveryAlterationOfAPairReportIsRejected(t *testing.T) {
	f := newFixture(t, 1)
	// With equal contents, only the index and the salt distinguish the two reports.
	for _, report := range f.buildPairReports(t, f.seed, [2][]byte{f.content, f.content}) {
		genuine := encodeReport(t, report)
		report.Opening = nil
		altered := [][]byte{encodeReport(t, report), append(bytes.Clone(genuine), 0)}
		for bit := range 8 * len(genuine) {
			flipped := bytes.Clone(genuine)
			flipped[bit/8] ^= 1 << (bit % 8)
			altered = append(altered, flipped)
		}
		for index, encoded := range altered {
			if verdict := f.decideReport(encoded); verdict != franking.VerdictRejected {
				t.Fatalf("alteration %d has the verdict %s, expected rejected", index, verdict)
			}
		}
	}
}
