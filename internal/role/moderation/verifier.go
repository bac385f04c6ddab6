package moderation

import (
	"context"
	"encoding/hex"
	"slices"
	"time"

	"hushmarket.example/hush/franking"
	"hushmarket.example/hush/internal/crypto/sealbox"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/protocol/reportwire"
	"hushmarket.example/hush/internal/role/moderation/keyring"
)

// caseIDSize is the number of bytes of the message ID that identify a case.
const caseIDSize = 16

// maxClockLag bounds how far the time at which a report is decided can precede its message's round.
const maxClockLag = time.Hour

// verifier opens and decides reports without I/O. It is safe for concurrent use.
type verifier struct {
	// store may lack directories after a rollback.
	store        *directory.Store
	keys         *keyring.Cache
	currentRound uint64
	// outages may lack the newest ones, so an expired verdict needs a current list.
	outages []*hushpb.Outage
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
	return verifier{m.env.Store, keys, m.env.CurrentRound(), m.outages.Load().GetOutages()}, err
}

// findSealingKeys is a sealbox.KeyFinder. It needs no directory for a past epoch, because a rollback may have lost it.
func (v verifier) findSealingKeys(epoch uint64) []sealbox.KeyPair {
	if epoch > v.store.Network.EpochOf(v.currentRound) && findEpochDirectory(v.store, epoch) == nil {
		return nil
	}
	return v.keys.DeriveKeys(epoch).Sealing
}

// writtenReport is an encoded report, and the round in which it was written.
type writtenReport struct {
	encoded []byte
	round   uint64
	// keysID names the franking keys under which the reporter found the chain valid, or is 0.
	keysID uint64
	// isRoundLocal means that no mailbox stored the report, so round is from moderation's clock, which may lag.
	isRoundLocal bool
}

// verification is the progress of one report through the keys of its epoch.
type verification struct {
	report      franking.Report
	directories []*directory.Directory
	keys        keyring.EpochKeys
	// best is verified if some directory and envelope key gave that, entry_fault if only the chain was
	// valid, and else rejected.
	best finding
}

func (v verifier) decideReport(written writtenReport) finding {
	return v.decideReports([]writtenReport{written})[0]
}

func (v verifier) decideReports(written []writtenReport) []finding {
	verifications := make([]*verification, len(written)) // nil for a report that does not parse
	for index := range written {
		if report, err := franking.ParseReport(written[index].encoded); err == nil {
			verifications[index] = v.startVerification(report)
		}
	}
	for attempt := 0; v.verifyUnderKeys(verifications, attempt); {
		attempt++
	}
	findings := slices.Repeat([]finding{newBareFinding(franking.VerdictRejected)}, len(written))
	for index, verified := range verifications {
		if verified != nil {
			findings[index] = v.concludeVerification(verified, written[index])
		}
	}
	return findings
}

// startVerification derives no key for an epoch without a directory.
func (v verifier) startVerification(report franking.Report) *verification {
	started := &verification{report: report, directories: v.store.ListDirectories(report.Round), best: newBareFinding(franking.VerdictRejected)}
	if len(started.directories) > 0 {
		started.keys = v.keys.DeriveKeys(v.store.Network.EpochOf(report.Round))
	}
	return started
}

// verifyUnderKeys tries each unverified report under its pair number attempt of a directory and an
// envelope key, and reports whether any had such a pair. An epoch has one pair unless keys were lost.
func (v verifier) verifyUnderKeys(verifications []*verification, attempt int) bool {
	var inputs []franking.ReportInput
	var tried []*verification
	for _, pending := range verifications {
		if pending != nil && pending.best.Verdict != franking.VerdictVerified && attempt < len(pending.directories)*len(pending.keys.Envelope) {
			tried, inputs = append(tried, pending), append(inputs, franking.ReportInput{
				Report:      pending.report,
				HopKeys:     pending.directories[attempt%len(pending.directories)].FrankingKeys,
				EnvelopeKey: pending.keys.Envelope[attempt/len(pending.directories)],
			})
		}
	}
	if len(inputs) == 0 {
		return false
	}
	for index, outcome := range franking.VerifyReports(v.store.Network.ID, inputs) {
		if pending := tried[index]; outcome.Verdict != franking.VerdictRejected {
			pending.best = finding{outcome, pending.report.Round, pending.directories[attempt%len(pending.directories)]}
		}
	}
	return true
}

// concludeVerification accounts for the report window, and for missing keys and directories.
func (v verifier) concludeVerification(verified *verification, written writtenReport) finding {
	network, report, found, reportRound := v.store.Network, verified.report, verified.best, written.round
	isExpired := report.Round < findFirstReportableRound(network, v.outages, reportRound)
	if len(verified.keys.Envelope) == 0 && slices.ContainsFunc(verified.directories, func(d *directory.Directory) bool {
		return franking.Verifier{Network: network.ID, HopKeys: d.FrankingKeys}.VerifyChain(report) == nil
	}) {
		found = newBareFinding(franking.VerdictEntryFault)
	}
	switch {
	case found.Verdict == franking.VerdictRejected && !v.mayLackDirectory(verified, written):
	case isExpired:
		return newBareFinding(franking.VerdictExpired)
	case found.Verdict == franking.VerdictRejected:
		return newBareFinding(franking.VerdictUnavailable)
	case found.Verdict == franking.VerdictEntryFault &&
		slices.ContainsFunc(verified.directories, func(d *directory.Directory) bool { return verified.keys.FindIndex(d.ModerationKey) < 0 }):
		// The entry may have used the envelope key of any directory of the epoch, and one is missing.
		if rebuilt, ok := v.findImportedSender(verified); ok {
			return rebuilt
		}
		return newBareFinding(franking.VerdictUnavailable)
	}
	return found
}

// findImportedSender decides a report whose envelope key is erased, if its chain is valid and a backup names its case.
func (v verifier) findImportedSender(verified *verification) (_ finding, ok bool) {
	if len(v.keys.CaseSenders) == 0 {
		return finding{}, false
	}
	for _, issued := range verified.directories {
		outcome := franking.VerifyReports(v.store.Network.ID, []franking.ReportInput{{Report: verified.report, HopKeys: issued.FrankingKeys}})[0]
		key, isNamed := v.keys.CaseSenders[string(outcome.MessageID[:caseIDSize])]
		if outcome.Verdict != franking.VerdictEntryFault || !isNamed {
			continue
		}
		if len(key) == len(outcome.Sender) {
			outcome.Verdict, outcome.Sender = franking.VerdictVerified, [32]byte(key)
		}
		return finding{outcome, verified.report.Round, issued}, true
	}
	return finding{}, false
}

// mayLackDirectory reports whether a chain that is valid under no held directory may be valid under a lost one.
func (v verifier) mayLackDirectory(verified *verification, written writtenReport) bool {
	network, messageRound := v.store.Network, verified.report.Round
	if messageRound > max(written.round, v.currentRound)+network.CountRounds(maxClockLag) {
		return false
	}
	// Committed rounds increase, whatever a clock says. Only a reporter that names keys can hold a message
	// of a later round, from before a restore of every server.
	if messageRound > written.round && !written.isRoundLocal && written.keysID == 0 {
		return false
	}
	if written.keysID != 0 {
		return !v.refutesNamedKeys(verified, written.keysID)
	}
	return !slices.ContainsFunc(verified.directories, func(held *directory.Directory) bool {
		// A serial is a time of issue. Only epoch 0 starts before its first directory is issued, so a
		// late directory of another epoch may have replaced a lost one.
		return held.Epoch == 0 || held.Serial <= uint64(network.CloseTime(messageRound).UnixMilli())
	})
}

// refutesNamedKeys reports whether the keys with keysID are held, and the chain is invalid under them.
// They are of another epoch if the report's round was altered.
func (v verifier) refutesNamedKeys(verified *verification, keysID uint64) bool {
	isNamed := func(held *directory.Directory) bool { return reportwire.ComputeKeysID(held) == keysID }
	if slices.ContainsFunc(verified.directories, isNamed) {
		return true
	}
	directories := v.store.ListAllDirectories()
	index := slices.IndexFunc(directories, isNamed)
	return index >= 0 && franking.Verifier{Network: v.store.Network.ID, HopKeys: directories[index].FrankingKeys}.VerifyChain(verified.report) != nil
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
		Name:       []byte(f.Content.Name + f.Content.Attachment.Name), // At most one is set.
		Text:       []byte(f.Content.Text),
		Round:      f.messageRound,
		SentUnixMs: convertRoundToUnixMs(network, f.messageRound),
		Attachment: describeAttachment(f.Content.Attachment),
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
