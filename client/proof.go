package client

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"time"

	"hushmarket.example/hush/client/internal/component/reports"
	"hushmarket.example/hush/client/internal/schema"
	"hushmarket.example/hush/franking"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/protocol/reportwire"
)

// ProofSummary is what a valid [ReportProof] shows. It names neither the sender nor the reporter.
type ProofSummary struct {
	Category Category `json:"category"`
	// SubmittedAt is when the mailbox operator stored the report's last fragment.
	SubmittedAt time.Time `json:"submitted_at"`
	// IsChainValid means that all five hops committed to Name and Text, which are otherwise empty.
	// With the Verdict "rejected", it proves that moderation answered falsely.
	IsChainValid bool   `json:"is_chain_valid"`
	Name         string `json:"name,omitempty"`
	Text         string `json:"text"`
	// Kind names the kind of content, such as "poll". It is empty for a text.
	Kind string `json:"kind,omitempty"`
	// FileSHA256 is the digest of the text's attachment in hexadecimal, if it has one. Name is then the file's.
	FileSHA256 string `json:"file_sha256,omitempty"`
	// The remaining fields are from the answer in the proof, if any. The reporter can withhold a
	// later answer, which moderation can then produce.
	Verdict    string    `json:"verdict"`
	DueAt      time.Time `json:"due_at,omitzero"`
	Resolution string    `json:"resolution,omitempty"`
}

const proofVersion = 1

// Verify checks every signature in the proof, offline. networkID, the SHA-256 hash of the network's
// genesis, must come from a source other than the proof: anyone can create a network.
func (p ReportProof) Verify(networkID [32]byte) (ProofSummary, error) {
	if p.Version != proofVersion {
		return ProofSummary{}, fmt.Errorf("the proof has version %d, expected %d", p.Version, proofVersion)
	}
	network, err := directory.ParseNetwork(p.Genesis)
	if err != nil || network.ID != networkID {
		return ProofSummary{}, errors.New("the proof is not from this network")
	}
	directories, err := parseDirectories(network, p.Directories)
	if err != nil {
		return ProofSummary{}, fmt.Errorf("the proof has an invalid directory: %w", err)
	}
	filing, err := p.parseFiling()
	if err != nil {
		return ProofSummary{}, err
	}
	summary, err := p.verifySubmission(network, filing, directories)
	if err != nil {
		return ProofSummary{}, err
	}
	if report, err := franking.ParseReport(p.Report); err == nil && slices.ContainsFunc(directories, func(keys *directory.Directory) bool {
		return keys.Epoch == network.EpochOf(report.Round) &&
			franking.Verifier{Network: network.ID, HopKeys: keys.FrankingKeys}.VerifyChain(report) == nil
	}) {
		content, err := franking.ParseContent(report.Content)
		summary.IsChainValid, summary.Name, summary.Text = err == nil, content.Name, content.Text
		if err == nil && content.Kind != franking.KindText {
			summary.Kind = content.Kind.String()
		}
		if attachment := content.Attachment; !attachment.IsZero() {
			summary.Name, summary.FileSHA256 = attachment.Name, fmt.Sprintf("%x", attachment.File.Digest)
		}
	}
	if len(p.Answer) == 0 {
		return summary, nil
	}
	var answer reportwire.Answer
	signed, err := hushpb.Unmarshal[hushpb.Signed](p.Answer)
	if err == nil && !hushpb.IsExactEncoding(p.Answer, signed) {
		err = errors.New("it has bytes that no signature covers")
	}
	if err == nil {
		answer, err = reportwire.VerifyAnswer(network, p.Report, signed)
	}
	if err != nil {
		return ProofSummary{}, fmt.Errorf("the proof has an invalid answer: %w", err)
	}
	switch submittedRound, _ := p.findCompletionRound(network); {
	case reports.IsExpiredResubmission(network, p.Report, submittedRound, answer):
		return ProofSummary{}, errors.New("the proof's answer is to a later attempt than its acknowledgements")
	case answer.IsForOtherFiling(filing), reports.MayAnswerEarlierReport(submittedRound, answer) && p.Attempt == 0:
		return ProofSummary{}, errors.New("the proof's answer is to another report of the same message")
	case reports.MayAnswerEarlierReport(submittedRound, answer):
		return summary, nil // An earlier attempt may have lost its acknowledgements, so the proof is valid without the answer.
	}
	summary.Verdict = answer.Verdict.String()
	if answer.DueRound != 0 {
		summary.DueAt = network.CloseTime(answer.DueRound)
	}
	if answer.Resolution != reportwire.ResolutionNone {
		summary.Resolution = answer.Resolution.String()
	}
	return summary, nil
}

func (p ReportProof) parseFiling() (reportwire.Filing, error) {
	category, err := reportwire.ParseCategory(string(p.Category))
	if err != nil || len(p.Secret) != len(reportwire.Secret{}) {
		return reportwire.Filing{}, errors.New("the proof has an invalid category or secret")
	}
	return reportwire.Filing{
		Secret: reportwire.Secret(p.Secret), Attempt: p.Attempt, Category: category, Report: p.Report, Attachments: p.Attachments,
	}, nil
}

func parseDirectories(network *directory.Network, encoded []byte) ([]*directory.Directory, error) {
	documents, err := hushpb.Unmarshal[hushpb.PublicState](encoded)
	if err != nil {
		return nil, err
	}
	if !hushpb.IsExactEncoding(encoded, &hushpb.PublicState{Directories: documents.Directories}) {
		return nil, errors.New("the list has bytes that no signature covers")
	}
	directories := make([]*directory.Directory, len(documents.Directories))
	for index, signed := range documents.Directories {
		if directories[index], err = network.ParseDirectory(signed); err != nil {
			return nil, err
		}
	}
	return directories, nil
}

// verifySubmission seals the report again, and checks the acknowledgement of every fragment.
func (p ReportProof) verifySubmission(
	network *directory.Network, filing reportwire.Filing, directories []*directory.Directory,
) (ProofSummary, error) {
	index := slices.IndexFunc(directories, func(keys *directory.Directory) bool { return keys.Serial == p.DirectorySerial })
	if index < 0 {
		return ProofSummary{}, errors.New("the proof has an invalid directory_serial")
	}
	recipient := directories[index]
	writes, err := filing.Seal(network, recipient)
	if err != nil {
		return ProofSummary{}, err
	}
	if len(p.Acknowledgements) != len(writes) {
		return ProofSummary{}, fmt.Errorf("the proof has %d acknowledgements, expected %d", len(p.Acknowledgements), len(writes))
	}
	for index, acknowledgement := range p.Acknowledgements {
		if err := reportwire.VerifyAcknowledgement(network, writes[index], acknowledgement.Round, acknowledgement.Signature); err != nil {
			return ProofSummary{}, fmt.Errorf("acknowledgement %d is invalid: %w", index, err)
		}
	}
	lastRound, ok := p.findCompletionRound(network)
	if !ok {
		return ProofSummary{}, errors.New("the report's first fragment expired before its last was stored")
	}
	// Otherwise a reporter could seal to an erased key, and then claim to have been ignored.
	if oldestEpoch := network.EpochOf(lastRound - min(lastRound, network.CountRounds(directory.ReportWindow))); recipient.Epoch < oldestEpoch {
		return ProofSummary{}, fmt.Errorf("the report is sealed to the expired key of epoch %d, expected epoch %d or later",
			recipient.Epoch, oldestEpoch)
	}
	return ProofSummary{Category: Category(filing.Category.String()), SubmittedAt: network.CloseTime(lastRound)}, nil
}

func (p ReportProof) findCompletionRound(network *directory.Network) (lastRound uint64, ok bool) {
	var records []schema.Acknowledgement
	for _, acknowledgement := range p.Acknowledgements {
		records = append(records, schema.Acknowledgement(acknowledgement))
	}
	return reports.FindCompletionRound(network, records)
}

func (p *presenter) presentProof(report *schema.Report) (ReportProof, error) {
	if report.Submitted == nil {
		return ReportProof{}, fmt.Errorf("%w: the report is not yet submitted", ErrNotAllowed)
	}
	filing, documents := report.Filing, p.Documents
	recipient := documents.FindDirectory(report.Submitted.DirectorySerial)
	if recipient == nil {
		return ReportProof{}, fmt.Errorf("%w: the report is too old: directory %d is no longer retained",
			ErrNotAllowed, report.Submitted.DirectorySerial)
	}
	directories := &hushpb.PublicState{Directories: []*hushpb.Signed{recipient.Signed}}
	if parsed, err := franking.ParseReport(filing.Report); err == nil {
		for _, keys := range documents.ListDirectories(parsed.Round) {
			if keys.Serial != recipient.Serial {
				directories.Directories = append(directories.Directories, keys.Signed)
			}
		}
	}
	proof := ReportProof{
		Version: proofVersion, Genesis: bytes.Clone(p.Network.Genesis), Directories: hushpb.Marshal(directories),
		Report: bytes.Clone(filing.Report), Category: Category(filing.Category.String()), Secret: filing.Secret[:],
		Attempt:         report.Submitted.Number,
		DirectorySerial: recipient.Serial, Attachments: bytes.Clone(report.Submitted.Attachments),
		Acknowledgements: presentAll(report.Submitted.Acknowledgements, func(a schema.Acknowledgement) Acknowledgement {
			return Acknowledgement(a)
		}),
	}
	if submittedRound, _ := reports.FindCompletionRound(p.Network, report.Submitted.Acknowledgements); report.HasVerdict() &&
		!reports.MayAnswerEarlierReport(submittedRound, report.Answer) {
		proof.Answer = hushpb.Marshal(report.Answer.Signed)
	}
	return proof, nil
}
