package franking_test

import (
	"bytes"
	"errors"
	"fmt"
	"testing"

	"hushmarket.example/hush/franking"
	"hushmarket.example/hush/franking/frankingtest"
	"hushmarket.example/hush/internal/testutil"
)

// requireInvalidChain checks that the recipient does not display the message
// with trailer, and that moderation rejects it without revealing anything.
func requireInvalidChain(t *testing.T, f *fixture, name string, trailer []byte) {
	t.Helper()
	if err := f.receiveTrailer(trailer); !errors.Is(err, franking.ErrInvalidChain) {
		t.Errorf("%s: recipient error = %v, expected ErrInvalidChain", name, err)
	}
	if outcome := f.reportTrailer(trailer); outcome != (franking.Outcome{Verdict: franking.VerdictRejected}) {
		t.Errorf("%s: outcome = %+v, expected only a rejection", name, outcome)
	}
}

func TestDishonestSenderIsNotDisplayed(t *testing.T) {
	f := newFixture(t, 16)
	for hop := range franking.HopCount {
		maskSeeds := f.maskSeeds
		maskSeeds[hop][0] ^= 1
		requireInvalidChain(t, f, fmt.Sprint("wrong mask at position ", hop+1), f.chain.RunHops(f.signedTag, maskSeeds, nil))
	}
	swapped := f.maskSeeds
	swapped[1], swapped[2] = swapped[2], swapped[1]
	requireInvalidChain(t, f, "swapped masks", f.chain.RunHops(f.signedTag, swapped, nil))

	for name, tag := range map[string]franking.SignedTag{
		"tag of other content":       f.chain.SignTag(f.sender, testRound, f.seed.ComputeTag(testRound, encodeText(t, "other"))),
		"tag of another seed":        f.chain.SignTag(f.sender, testRound, franking.NewSeed().ComputeTag(testRound, f.content)),
		"tag of another round":       f.chain.SignTag(f.sender, testRound, f.seed.ComputeTag(testRound+1, f.content)),
		"throwaway tag":              f.chain.SignTag(f.sender, testRound, f.seed.ComputeTag(testRound, nil)),
		"submitted in another round": f.chain.SignTag(f.sender, testRound+1, f.signedTag.Tag),
	} {
		requireInvalidChain(t, f, name, f.chain.RunHops(tag, f.maskSeeds, nil))
	}
}

func TestSenderUsingAnotherAccount(t *testing.T) {
	f := newFixture(t, 16)
	accomplice, accompliceKey := frankingtest.NewMember()
	trailer := f.chain.BuildTrailer(accomplice, testRound, f.seed, f.content)
	if err := f.receiveTrailer(trailer); !errors.Is(err, franking.ErrWrongAuthor) {
		t.Errorf("recipient error = %v, expected ErrWrongAuthor", err)
	}

	// A hop that colludes with the sender can replace the sender binding. The
	// report then names the key that signed.
	bindingOffset := len(trailer) - franking.SenderBindingSize
	copy(trailer[bindingOffset:], f.trailer[bindingOffset:])
	testutil.RequireNoError(t, f.receiveTrailer(trailer))
	if outcome := f.reportTrailer(trailer); outcome.Sender != accompliceKey {
		t.Errorf("outcome = %+v, expected the accomplice as sender", outcome)
	}
}

func TestReportNamesTheShownAuthorDespiteAColludingHop(t *testing.T) {
	f := newFixture(t, 16)
	accomplice, _ := frankingtest.NewMember()
	trailer := f.chain.BuildTrailer(accomplice, testRound, f.seed, f.content)
	bindingOffset := len(trailer) - franking.SenderBindingSize
	copy(trailer[bindingOffset:], f.trailer[bindingOffset:])
	var checkErr error
	if f.receiveTrailer(trailer) == nil && f.reportTrailer(trailer).Sender != f.reportTrailer(f.trailer).Sender {
		checkErr = errors.New("the recipient accepts a message whose report names another member")
	}
	testutil.ExpectFailure(t, "with one hop's help, a sender can make a report name an accomplice", checkErr)
}

func TestDishonestHopIsDetected(t *testing.T) {
	f := newFixture(t, 4)
	for position := 1; position <= franking.HopCount; position++ {
		commitmentOffset := f.chain.Layout.TrailerSizeAfter(position-1) - franking.SenderBindingSize
		flipBit := func(offset int) []byte {
			return f.chain.RunHops(f.signedTag, f.maskSeeds, func(current int, trailer []byte) {
				if current == position {
					trailer[offset] ^= 1
				}
			})
		}
		for field, offset := range map[string]int{
			"tag":        0,
			"envelope":   franking.TagSize,
			"signature":  commitmentOffset,
			"leaf index": commitmentOffset + franking.SignatureSize,
			"path":       commitmentOffset + franking.SignatureSize + 1,
		} {
			requireInvalidChain(t, f, fmt.Sprintf("position %d alters the %s", position, field), flipBit(offset))
		}
		if err := f.receiveTrailer(flipBit(f.chain.Layout.TrailerSizeAfter(position) - 1)); !errors.Is(err, franking.ErrWrongAuthor) {
			t.Errorf("position %d alters the sender binding: error = %v, expected ErrWrongAuthor", position, err)
		}

		dishonest := *f.chain
		dishonest.PrivateKeys[position-1] = f.chain.PrivateKeys[position%franking.HopCount]
		requireInvalidChain(t, f, fmt.Sprintf("position %d signs with another key", position), dishonest.RunHops(f.signedTag, f.maskSeeds, nil))
	}
}

func TestDishonestReporterIsRejected(t *testing.T) {
	f := newFixture(t, 16)
	content, err := franking.ParseContent(f.content)
	testutil.RequireNoError(t, err)
	for name, alter := range map[string]func(*franking.Verifier, *franking.Report){
		"text": func(_ *franking.Verifier, r *franking.Report) { r.Content = encodeText(t, "a threat") },
		"kind": func(_ *franking.Verifier, r *franking.Report) {
			r.Content = encodeContent(t, franking.Content{Kind: franking.KindGroupName, Text: content.Text})
		},
		"round":          func(_ *franking.Verifier, r *franking.Report) { r.Round++ },
		"seed":           func(_ *franking.Verifier, r *franking.Report) { r.Seed = franking.NewSeed() },
		"empty chain":    func(_ *franking.Verifier, r *franking.Report) { r.Chain = nil },
		"sender binding": func(_ *franking.Verifier, r *franking.Report) { r.Chain = f.trailer },
		"network":        func(v *franking.Verifier, _ *franking.Report) { v.Network[0] ^= 1 },
		"control message": func(_ *franking.Verifier, r *franking.Report) {
			*r = f.chain.BuildReport(f.sender, testRound, franking.Content{Kind: franking.KindControl})
		},
	} {
		verifier, report := f.verifier, f.assembleReport(f.trailer)
		testutil.RequireNoError(t, verifier.VerifyChain(report))
		alter(&verifier, &report)
		verdict, err := verifier.VerifyReport(report, f.chain.EnvelopeKey).Verdict, verifier.VerifyChain(report)
		if verdict != franking.VerdictRejected || err == nil {
			t.Errorf("%s: verdict = %s and chain error = %v, expected a rejection", name, verdict, err)
		}
	}
}

// The coalition has every operator key, the victim's genuine submission and,
// through its recipient, the seed.
func TestAllOperatorsCannotFrameMember(t *testing.T) {
	f := newFixture(t, 16)
	genuineTag := f.signedTag
	f.content = encodeText(t, "a threat that the victim never sent")
	reusedSignature := genuineTag
	reusedSignature.Tag = f.seed.ComputeTag(testRound, f.content)
	attacker, _ := frankingtest.NewMember()
	substitutedKey := f.chain.SignTag(attacker, testRound, reusedSignature.Tag)
	substitutedKey.MemberKey = f.senderKey
	identitySignature := reusedSignature
	identitySignature.Signature = [64]byte{1}

	for name, trailer := range map[string][]byte{
		"reused signature":   f.chain.RunHops(reusedSignature, f.maskSeeds, nil),
		"substituted key":    f.chain.RunHops(substitutedKey, f.maskSeeds, nil),
		"identity signature": f.chain.RunHops(identitySignature, f.maskSeeds, nil),
		"reused envelope": f.chain.RunHops(genuineTag, f.maskSeeds, func(position int, trailer []byte) {
			if position == 0 {
				copy(trailer, reusedSignature.Tag[:])
			}
		}),
	} {
		if outcome := f.reportTrailer(trailer); outcome.Verdict != franking.VerdictEntryFault || outcome.Sender != [32]byte{} {
			t.Errorf("%s: outcome = %+v, expected entry_fault with no sender", name, outcome)
		}
	}
}

func TestReportOmitsSenderIdentity(t *testing.T) {
	f := newFixture(t, 16)
	report, err := f.verifier.VerifyMessage(testRound, f.seed, f.content, f.trailer, f.senderKey)
	testutil.RequireNoError(t, err)
	if bytes.Contains(encodeReport(t, report), f.trailer[len(f.trailer)-franking.SenderBindingSize:]) {
		t.Error("the report contains the sender binding")
	}
	// A holder of the report can remove the masks, so check the initial trailer.
	initial := make([]byte, franking.InitialTrailerSize)
	testutil.RequireNoError(t, franking.BuildInitialTrailers(f.chain.Network, f.chain.EnvelopeKey,
		[]franking.SignedTag{f.signedTag}, f.maskSeeds[:1], initial, len(initial)))
	if bytes.Contains(initial, f.senderKey[:]) || bytes.Contains(initial, f.signedTag.Signature[:]) {
		t.Error("the unmasked trailer contains the sender's key or signature")
	}
}

func TestMessageID(t *testing.T) {
	f := newFixture(t, 16)
	expected := f.reportTrailer(f.trailer).MessageID

	// Hops can commit to one message in many trees.
	f.chain.PaddingKey[0] ^= 1
	recommitted := f.chain.RunHops(f.signedTag, f.maskSeeds, nil)
	if bytes.Equal(recommitted, f.trailer) || f.reportTrailer(recommitted).MessageID != expected {
		t.Error("expected a different chain for the same message to have the same MessageID")
	}

	// Reusing a seed must not attach a new message to an earlier case.
	otherSender, _ := frankingtest.NewMember()
	for name, report := range map[string]franking.Report{
		"another sender": f.assembleReport(f.chain.BuildTrailer(otherSender, testRound, f.seed, f.content)),
		"another round":  frankingtest.AssembleReport(testRound+1, f.seed, f.content, f.chain.BuildTrailer(f.sender, testRound+1, f.seed, f.content)),
	} {
		if outcome := f.verifier.VerifyReport(report, f.chain.EnvelopeKey); outcome.Verdict != franking.VerdictVerified || outcome.MessageID == expected {
			t.Errorf("%s: outcome = %+v, expected verified with a different MessageID", name, outcome)
		}
	}
}
