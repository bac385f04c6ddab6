package moderation

import (
	"bytes"
	"testing"

	"pgregory.net/rapid"

	"hushmarket.example/hush/franking"
	"hushmarket.example/hush/franking/frankingtest"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/protocol/reportwire"
	"hushmarket.example/hush/internal/role/moderation/keyring"
	"hushmarket.example/hush/internal/role/moderation/moderationtest"
)

// issueDirectory adds a directory for epoch 0 under ratchet to store, and returns its hops.
func issueDirectory(t testing.TB, store *directory.Store, serial byte, ratchet *hushpb.Ratchet) *frankingtest.Chain {
	network, keys := store.Network, keyring.NewCache([]*hushpb.Ratchet{ratchet}).DeriveKeys(0)
	chain := &frankingtest.Chain{Layout: network.FrankingLayout, Network: network.ID, EnvelopeKey: keys.Envelope[0]}
	document := &hushpb.Directory{Serial: uint64(serial), ModerationKey: keys.Sealing[0].Public[:]}
	for index, hop := range directory.Hops {
		chain.PrivateKeys[index] = [32]byte{serial, byte(index)}
		document.HopKeys = append(document.HopKeys, network.Sign(moderationtest.DeriveIdentityKey(hop), moderationtest.BuildHopKeys(network, chain, hop, 0)))
	}
	signed := network.Sign(moderationtest.DeriveIdentityKey(directory.Moderation), document)
	if err := store.Merge(&hushpb.PublicState{Directories: []*hushpb.Signed{signed}}); err != nil {
		t.Fatal(err)
	}
	return chain
}

func TestDecideReport(t *testing.T) {
	network := moderationtest.NewNetwork(512)
	store, window := directory.NewStore(network), network.CountRounds(directory.ReportWindow)
	both := []*hushpb.Ratchet{keyring.GenerateRatchet(), keyring.GenerateRatchet()}
	older, newer := issueDirectory(t, store, 1, both[0]), issueDirectory(t, store, 2, both[1])
	faulty, forged := *older, *older
	faulty.EnvelopeKey[0] ^= 1
	forged.PrivateKeys[2][0] ^= 0xff
	sender, memberKey := frankingtest.NewMember()
	const round, laterRound = 100, 200_000

	for name, test := range map[string]struct {
		chain                                   *frankingtest.Chain
		ratchets                                []*hushpb.Ratchet
		messageRound, reportRound, currentRound uint64
		expected                                franking.Verdict
	}{
		"older directory":            {older, both, round, round, round, franking.VerdictVerified},
		"newer directory":            {newer, both, round, round, round, franking.VerdictVerified},
		"last round of the window":   {older, both, round, round + window, round + window, franking.VerdictVerified},
		"decided after the window":   {older, both, round, round + window, 2 * window, franking.VerdictVerified},
		"written after the window":   {older, both, round, round + window + 1, round, franking.VerdictExpired},
		"expired and erased":         {older, nil, round, 2 * window, 2 * window, franking.VerdictExpired},
		"expired without directory":  {older, both, laterRound, 2 * window, 2 * window, franking.VerdictExpired},
		"forged":                     {&forged, both, round, round, round, franking.VerdictRejected},
		"forged and late":            {&forged, both, round, 2 * window, 2 * window, franking.VerdictRejected},
		"forged without keys":        {&forged, nil, round, round, round, franking.VerdictRejected},
		"epoch without directory":    {older, both, laterRound, laterRound, laterRound, franking.VerdictUnavailable},
		"round in the future":        {older, both, laterRound, round, round, franking.VerdictRejected},
		"directory possibly dropped": {older, both, laterRound, laterRound, 3 * window, franking.VerdictUnavailable},
		"invalid envelope":           {&faulty, both, round, round, round, franking.VerdictEntryFault},
		"own ratchet lost":           {older, both[1:], round, round, round, franking.VerdictUnavailable},
		"other ratchet lost":         {newer, both[1:], round, round, round, franking.VerdictVerified},
		"every ratchet lost":         {older, nil, round, round, round, franking.VerdictUnavailable},
	} {
		report := moderationtest.BuildReport(test.chain, sender, test.messageRound, "text")
		found := verifier{store, keyring.NewCache(test.ratchets), test.currentRound, nil}.decideReport(writtenReport{encoded: report, round: test.reportRound})
		if found.Verdict != test.expected || (found.Sender == memberKey) != (test.expected == franking.VerdictVerified) {
			t.Errorf("%s: verdict is %v with sender %x, expected %v", name, found.Verdict, found.Sender, test.expected)
		}
	}
}

func TestReportsOfOneBatchDoNotAffectEachOther(t *testing.T) {
	store := directory.NewStore(moderationtest.NewNetwork(512))
	ratchets := []*hushpb.Ratchet{keyring.GenerateRatchet(), keyring.GenerateRatchet()}
	type sample struct {
		report  []byte
		verdict franking.Verdict
		sender  [32]byte
	}
	samples := []sample{{verdict: franking.VerdictRejected}}
	for index, ratchet := range ratchets {
		chain := issueDirectory(t, store, byte(index+1), ratchet)
		sender, memberKey := frankingtest.NewMember()
		genuine, faulty := moderationtest.BuildReport(chain, sender, 1, "text"), *chain
		faulty.EnvelopeKey[0] ^= 1
		samples = append(samples,
			sample{genuine, franking.VerdictVerified, memberKey},
			sample{report: bytes.Replace(genuine, []byte("text"), []byte("next"), 1), verdict: franking.VerdictRejected},
			sample{report: moderationtest.BuildReport(&faulty, sender, 1, "text"), verdict: franking.VerdictEntryFault})
		for hopIndex := range franking.HopCount {
			forged := *chain
			forged.PrivateKeys[hopIndex][9] ^= 1
			samples = append(samples, sample{report: moderationtest.BuildReport(&forged, sender, 1, "text"), verdict: franking.VerdictRejected})
		}
	}
	decider := verifier{store, keyring.NewCache(ratchets), 1, nil}
	rapid.Check(t, func(t *rapid.T) {
		sampleIndexes := rapid.SliceOfN(rapid.IntRange(0, len(samples)-1), 0, chunkSize).Draw(t, "sampleIndexes")
		var written []writtenReport
		for _, sampleIndex := range sampleIndexes {
			written = append(written, writtenReport{encoded: samples[sampleIndex].report, round: 1})
		}
		for index, found := range decider.decideReports(written) {
			if expected := samples[sampleIndexes[index]]; found.Verdict != expected.verdict || found.Sender != expected.sender {
				t.Fatalf("report %d has verdict %v and sender %x, expected %v and %x", index, found.Verdict, found.Sender, expected.verdict, expected.sender)
			}
		}
	})
}

func FuzzDecideReport(f *testing.F) {
	store, ratchet := directory.NewStore(moderationtest.NewNetwork(512)), &hushpb.Ratchet{ChainKey: make([]byte, 32)}
	chain := issueDirectory(f, store, 1, ratchet)
	content, _ := franking.Content{Kind: franking.KindText, Text: "text"}.Encode()
	trailer := chain.BuildTrailer(moderationtest.DeriveIdentityKey(0), 100, franking.Seed{1}, content)
	genuine, _ := frankingtest.AssembleReport(100, franking.Seed{1}, content, trailer).Encode()
	decider := verifier{store, keyring.NewCache([]*hushpb.Ratchet{ratchet}), 200, nil}
	f.Add(genuine)
	f.Fuzz(func(t *testing.T, report []byte) {
		expected := franking.VerdictRejected
		if bytes.Equal(report, genuine) {
			expected = franking.VerdictVerified
		}
		if verdict := decider.decideReport(writtenReport{encoded: report, round: 200}).Verdict; verdict != expected {
			t.Fatalf("verdict is %v, expected %v", verdict, expected)
		}
	})
}

func TestReportStoredBeforeItsMessageIsRejected(t *testing.T) {
	network := moderationtest.NewNetwork(512)
	store, ratchet := directory.NewStore(network), keyring.GenerateRatchet()
	chain := issueDirectory(t, store, 1, ratchet)
	sender, _ := frankingtest.NewMember()
	// messageRound is in an epoch without a directory, and less than maxClockLag after reportRound.
	const messageRound, reportRound = 200_000, 199_000
	report := moderationtest.BuildReport(chain, sender, messageRound, "text")
	for name, test := range map[string]struct {
		written  writtenReport
		expected franking.Verdict
	}{
		"stored earlier":            {writtenReport{encoded: report, round: reportRound}, franking.VerdictRejected},
		"stored later":              {writtenReport{encoded: report, round: messageRound + 1}, franking.VerdictUnavailable},
		"stored earlier, with keys": {writtenReport{encoded: report, round: reportRound, keysID: 1}, franking.VerdictUnavailable},
		"round of the local clock":  {writtenReport{encoded: report, round: reportRound, isRoundLocal: true}, franking.VerdictUnavailable},
	} {
		decider := verifier{store, keyring.NewCache([]*hushpb.Ratchet{ratchet}), reportRound, nil}
		if verdict := decider.decideReport(test.written).Verdict; verdict != test.expected {
			t.Errorf("%s: verdict is %v, expected %v", name, verdict, test.expected)
		}
	}
}

func TestReportWithNamedKeysIsRejectedAfterAnyAlterationOfItsRound(t *testing.T) {
	store, ratchet := directory.NewStore(moderationtest.NewNetwork(512)), keyring.GenerateRatchet()
	chain := issueDirectory(t, store, 1, ratchet)
	sender, _ := frankingtest.NewMember()
	const messageRound, roundOffset = 100, 4
	keysID := reportwire.ComputeKeysID(store.FindNewestDirectory(messageRound))
	decider := verifier{store, keyring.NewCache([]*hushpb.Ratchet{ratchet}), 1 << 21, nil}
	expectVerdict := func(report []byte, expected franking.Verdict) {
		if verdict := decider.decideReport(writtenReport{report, decider.currentRound, keysID, true}).Verdict; verdict != expected {
			t.Errorf("round %x: verdict is %v, expected %v", report[roundOffset:][:8], verdict, expected)
		}
	}
	genuine := moderationtest.BuildReport(chain, sender, messageRound, "text")
	expectVerdict(genuine, franking.VerdictVerified)
	for bit := range 64 {
		altered := bytes.Clone(genuine)
		altered[roundOffset+bit/8] ^= 1 << (bit % 8)
		expectVerdict(altered, franking.VerdictRejected)
	}
}
