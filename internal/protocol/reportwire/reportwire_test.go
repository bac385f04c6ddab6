package reportwire

import (
	"bytes"
	"math"
	"reflect"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"hushmarket.example/hush/franking"
	"hushmarket.example/hush/internal/crypto/sealbox"
	"hushmarket.example/hush/internal/crypto/symmetric"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/role/moderation/moderationtest"
	"hushmarket.example/hush/onion"
)

var (
	testNetwork             = moderationtest.NewNetwork(256)
	testRecipient, testKeys = moderationtest.NewRecipient(1)
)

func openWrites(network *directory.Network, writes []onion.Operation) *Opened {
	var bodies [][]byte
	for _, write := range writes {
		bodies = append(bodies, write.Body)
	}
	record := &hushpb.ReportRecord{Address: writes[0].Address[:], Bodies: bodies}
	return OpenRecords(network, func(uint64) []sealbox.KeyPair { return testKeys }, []*hushpb.ReportRecord{{}, record})[1]
}

func TestFilingOpensInAnyFragmentOrder(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		network := moderationtest.NewNetwork(rapid.IntRange(256, 4096).Draw(t, "bodySize"))
		report := bytes.Repeat([]byte{rapid.Byte().Draw(t, "byte")}, rapid.IntRange(0, franking.MaxReportSize).Draw(t, "reportSize"))
		filing := Filing{Secret: Secret{1}, Category: CategoryThreat, Report: report}
		proof := make([]byte, rapid.SampledFrom([]int{0, 1, 144, MaxAttachmentsSize - 6}).Draw(t, "proofSize"))
		if len(proof) > 0 {
			filing.Attachments = hushpb.Marshal(&hushpb.ReportAttachments{Token: &hushpb.PriorityToken{Proof: proof}})
		}
		writes, err := filing.Seal(network, testRecipient)
		if err != nil {
			t.Fatal(err)
		}
		for _, write := range writes {
			if len(write.Body) != network.OnionLayout.RecordBodySize || CountFragments(write.Body) != len(writes) {
				t.Fatalf("one of %d fragments has %d bytes and the count %d", len(writes), len(write.Body), CountFragments(write.Body))
			}
		}
		opened := openWrites(network, rapid.Permutation(writes).Draw(t, "order"))
		if opened == nil || !bytes.Equal(opened.Report, report) || opened.Category != CategoryThreat || opened.AnswerSecret != filing.Secret.DeriveAnswerSecret() {
			t.Fatalf("a report of %d bytes opened as %+v", len(report), opened)
		}
		if actual := opened.Attachments.GetToken().GetProof(); !bytes.Equal(actual, proof) {
			t.Fatalf("the attached proof has %d bytes, expected %d", len(actual), len(proof))
		}
	})
}

func TestSealIsDeterministicAndAttemptsAreUnlinkable(t *testing.T) {
	filing := Filing{Secret: NewSecret(), Category: CategorySpam, Report: make([]byte, 1200)}
	first, _ := filing.Seal(testNetwork, testRecipient)
	if repeated, _ := filing.Seal(testNetwork, testRecipient); !reflect.DeepEqual(first, repeated) {
		t.Error("the same filing gave different writes")
	}
	filing.Attempt++
	second, _ := filing.Seal(testNetwork, testRecipient)
	ephemeralKey := first[0].Body[fragmentHeaderSize+8:][:32]
	if first[0].Address == second[0].Address || first[1].WriteID == second[1].WriteID || bytes.Contains(second[0].Body, ephemeralKey) {
		t.Error("two attempts share an address, a write ID or an ephemeral key")
	}
	moved := slices.Clone(first)
	moved[0].Address[0] ^= 1
	for name, writes := range map[string][]onion.Operation{
		"a missing fragment":  first[1:],
		"a repeated fragment": slices.Concat(first[1:2], first[1:]),
		"a spliced fragment":  slices.Concat(first[:1], second[1:]),
		"another address":     moved,
	} {
		if openWrites(testNetwork, writes) != nil {
			t.Errorf("opened a report with %s", name)
		}
	}
}

func TestAcknowledgementBindsAddressBodyAndRound(t *testing.T) {
	write := onion.Operation{Address: [32]byte{1}, Body: []byte("body")}
	signature := testNetwork.Sign(moderationtest.DeriveIdentityKey(directory.Mailbox), NewAcknowledgement(write.Address, write.Body, 9)).Signature
	if err := VerifyAcknowledgement(testNetwork, write, 9, signature); err != nil {
		t.Fatal(err)
	}
	if VerifyAcknowledgement(testNetwork, write, 8, signature) == nil ||
		VerifyAcknowledgement(testNetwork, onion.Operation{Body: write.Body}, 9, signature) == nil ||
		VerifyAcknowledgement(testNetwork, onion.Operation{Address: write.Address}, 9, signature) == nil {
		t.Error("the signature is valid for another round, address or body")
	}
}

func TestOpenAnswer(t *testing.T) {
	report, secret := []byte("report"), NewSecret().DeriveAnswerSecret()
	largest := &hushpb.ReportAnswer{FilingHash: HashFiling(AnswerSecret{}, CategoryThreat), ReportHash: HashReport(report), ReportRound: math.MaxUint64 - testNetwork.CountRounds(ReviewPeriod), Verdict: 1, DueRound: math.MaxUint64, Resolution: 3}
	signed := testNetwork.Sign(moderationtest.DeriveIdentityKey(directory.Moderation), largest)
	record := SealAnswer(testNetwork, secret, signed)
	answer, err := OpenAnswer(testNetwork, secret, report, record.Body)
	if expected := (Answer{answer.Signed, franking.VerdictVerified, largest.ReportRound, largest.DueRound, ResolutionSuspended, [filingHashSize]byte(largest.FilingHash)}); err != nil || answer != expected {
		t.Fatalf("OpenAnswer = %+v, %v", answer, err)
	}
	if len(record.Body) != testNetwork.OnionLayout.RecordBodySize || [32]byte(record.Address) != secret.DeriveAddress() || secret.DeriveAddress() == secret {
		t.Errorf("the record has %d bytes, or not the derived address", len(record.Body))
	}
	if _, err := OpenAnswer(testNetwork, secret, []byte("other"), record.Body); err == nil {
		t.Error("accepted the answer to another report")
	}
	if _, err := OpenAnswer(testNetwork, AnswerSecret{}, report, record.Body); err == nil {
		t.Error("opened the answer without its secret")
	}
	if _, err := VerifyAnswer(testNetwork, report, testNetwork.Sign(moderationtest.DeriveIdentityKey(directory.Mailbox), largest)); err == nil {
		t.Error("accepted an answer that the mailbox signed")
	}
}

func TestSupersedes(t *testing.T) {
	ascending := []Answer{
		{}, {Verdict: franking.VerdictUnavailable}, {Verdict: franking.VerdictExpired}, {Verdict: franking.VerdictVerified, DueRound: 1},
		{Verdict: franking.VerdictVerified, DueRound: 1, Resolution: ResolutionDismissed},
	}
	for index, answer := range ascending {
		for heldIndex, held := range ascending {
			if answer.Supersedes(held) != (index > heldIndex) {
				t.Errorf("%+v supersedes %+v: %t", answer, held, answer.Supersedes(held))
			}
		}
	}
}

func TestParseCategory(t *testing.T) {
	if category, err := ParseCategory(" Threat\r\n"); err != nil || category != CategoryThreat {
		t.Errorf("ParseCategory = %v, %v", category, err)
	}
	if _, err := ParseCategory("urgent"); err == nil {
		t.Error("accepted an unknown category")
	}
}

func FuzzReassemble(f *testing.F) {
	f.Add([]byte("\x01\x01\x02second\x01\x00\x02first."))
	f.Fuzz(func(t *testing.T, data []byte) {
		bodies := slices.Collect(slices.Chunk(data, 9))
		if box := reassembleBox(bodies); box != nil && len(box) != len(data)-len(bodies)*fragmentHeaderSize {
			t.Fatalf("%d fragments of %d bytes in all gave a box of %d bytes", len(bodies), len(data), len(box))
		}
	})
}

func FuzzParsePlaintext(f *testing.F) {
	f.Add(append(make([]byte, categoryOffset), "\x01\x00\x03abc\x00"...))
	f.Add(append(make([]byte, categoryOffset), "\x01\x00\x01a\x00\x04\x1a\x02\x08\x01"...))
	f.Fuzz(func(t *testing.T, plaintext []byte) {
		if opened := parsePlaintext(plaintext); opened != nil && (!opened.Category.IsValid() || !bytes.HasPrefix(plaintext[plaintextHeaderSize:], opened.Report)) {
			t.Fatalf("Open = %+v", opened)
		}
	})
}

func FuzzOpenAnswer(f *testing.F) {
	f.Add(bytes.Repeat([]byte{3}, 80))
	f.Fuzz(func(t *testing.T, plaintext []byte) {
		body := append(make([]byte, symmetric.Overhead), plaintext...)
		symmetric.Seal(AnswerSecret{}.deriveKey(), testNetwork.ID[:], body)
		if _, err := OpenAnswer(testNetwork, AnswerSecret{}, nil, body); err == nil {
			t.Fatalf("accepted the unsigned plaintext %x", plaintext)
		}
	})
}
