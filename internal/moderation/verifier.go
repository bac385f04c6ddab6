package moderation

import (
	"context"
	"encoding/hex"
	"slices"

	"hushmarket.example/hush/franking"
	"hushmarket.example/hush/internal/directory"
	"hushmarket.example/hush/internal/hushpb"
	"hushmarket.example/hush/internal/moderation/keyring"
	"hushmarket.example/hush/internal/reportwire"
	"hushmarket.example/hush/internal/sealbox"
)

// caseIDSize is the number of bytes of the message ID that identify a case.
const caseIDSize = 16

// verifier opens and decides reports without I/O. It is safe for concurrent use.
type verifier struct {
	// store holds every retained directory under which a round has run.
	store        *directory.Store
	keys         *keyring.Cache
	currentRound uint64
}

// finding is a decided report. With a verdict that opens no case, only Verdict is set.
type finding struct {
	franking.Outcome
	messageRound uint64
	directory    *directory.Directory
}

// loadVerifier returns a verifier that knows every key and directory committed before the call.
func (m *Moderation) loadVerifier(ctx context.Context) (verifier, error) {
	if err := m.waitUntilCurrent(ctx); err != nil {
		return verifier{}, err
	}
	keys, err := m.loadKeys()
	return verifier{m.env.Store, keys, m.env.CurrentRound()}, err
}

// findSealingKeys is a sealbox.KeyFinder. It derives no key for an epoch without a directory.
func (v verifier) findSealingKeys(epoch uint64) []sealbox.KeyPair {
	if findEpochDirectory(v.store, epoch) == nil {
		return nil
	}
	return v.keys.DeriveKeys(epoch).Sealing
}

func (v verifier) openRecord(record *hushpb.ReportRecord) (reportwire.Opened, error) {
	box, err := reportwire.Reassemble(record.Bodies)
	if err != nil {
		return reportwire.Opened{}, err
	}
	epoch, _ := sealbox.ParseEpoch(box)
	return reportwire.Open(v.store.Network, v.findSealingKeys(epoch), record.Address, box)
}

// decideReport decides an encoded report that was written in reportRound.
func (v verifier) decideReport(encoded []byte, reportRound uint64) finding {
	report, err := franking.ParseReport(encoded)
	if err != nil {
		return newBareFinding(franking.VerdictRejected)
	}
	network, directories := v.store.Network, v.store.ListDirectories(report.Round)
	isExpired := reportRound > report.Round && reportRound-report.Round > network.CountRounds(directory.ReportWindow)
	switch {
	case len(directories) > 0:
	case isExpired:
		return newBareFinding(franking.VerdictExpired)
	case reportRound+network.CountRounds(directory.MessageLifetime) < v.currentRound:
		return newBareFinding(franking.VerdictUnavailable) // The report has waited so long that the store may have dropped the directory.
	default:
		return newBareFinding(franking.VerdictRejected)
	}

	keys := v.keys.DeriveKeys(network.EpochOf(report.Round))
	found := v.verifyUnderAnyKey(report, directories, keys.Envelope)
	switch {
	case found.Verdict == franking.VerdictRejected:
	case isExpired:
		return newBareFinding(franking.VerdictExpired)
	case found.Verdict == franking.VerdictEntryFault &&
		slices.ContainsFunc(directories, func(d *directory.Directory) bool { return keys.FindIndex(d.ModerationKey) < 0 }):
		// The entry may have used the envelope key of any directory of the epoch, and one is missing.
		return newBareFinding(franking.VerdictUnavailable)
	}
	return found
}

// verifyUnderAnyKey returns verified if some directory and envelope key give that, entry_fault if
// only the chain is valid, and else rejected.
func (v verifier) verifyUnderAnyKey(report franking.Report, directories []*directory.Directory, envelopeKeys [][32]byte) finding {
	best := newBareFinding(franking.VerdictRejected)
	for _, candidate := range directories {
		chain := franking.Verifier{Network: v.store.Network.ID, HopKeys: candidate.FrankingKeys}
		if len(envelopeKeys) == 0 && chain.VerifyChain(report) == nil {
			return newBareFinding(franking.VerdictEntryFault)
		}
		for _, envelopeKey := range envelopeKeys {
			outcome := chain.VerifyReport(report, envelopeKey)
			if outcome.Verdict == franking.VerdictRejected {
				break
			}
			if best = (finding{outcome, report.Round, candidate}); best.Verdict == franking.VerdictVerified {
				return best
			}
		}
	}
	return best
}

func newBareFinding(verdict franking.Verdict) finding {
	return finding{Outcome: franking.Outcome{Verdict: verdict}}
}

func (f *finding) opensCase() bool {
	return f.Verdict == franking.VerdictVerified || f.Verdict == franking.VerdictEntryFault
}

func (f *finding) formatCaseID() string { return hex.EncodeToString(f.MessageID[:caseIDSize]) }

func (f *finding) describeMessage(network *directory.Network) *hushpb.ReportedMessage {
	message := &hushpb.ReportedMessage{
		Kind:       uint32(f.Content.Kind),
		Name:       []byte(f.Content.Name),
		Text:       []byte(f.Content.Text),
		Round:      f.messageRound,
		SentUnixMs: convertRoundToUnixMs(network, f.messageRound),
	}
	if f.Verdict == franking.VerdictVerified {
		message.Sender = franking.FormatFingerprint(f.Sender)
	}
	return message
}

func (f *finding) listCommitments() (commitments []*hushpb.HopCommitment) {
	for index, commitment := range f.Commitments {
		commitments = append(commitments, &hushpb.HopCommitment{
			FrankingKey: f.directory.FrankingKeys[index][:], Root: commitment.Root[:], Signature: commitment.Signature[:],
		})
	}
	return commitments
}
