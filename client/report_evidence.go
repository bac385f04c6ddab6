package client

import (
	"bytes"
	"fmt"
	"slices"

	"hushmarket.example/hush/franking"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/protocol/reportwire"
)

func (t *reportTable) getEvidence(messageID string) (ReportPreview, []byte, error) {
	stored, err := t.messages.getMessage(messageID)
	if err != nil {
		return ReportPreview{}, nil, err
	}
	message := t.messages.presentMessage(stored)
	if message.Direction != Incoming {
		return ReportPreview{}, nil, fmt.Errorf("%w: you cannot report your own message", ErrNotAllowed)
	}
	preview := ReportPreview{message.Sender, message.Kind, stored.Content.Name, message.Text, message.Time, message.ReportableUntil}
	return preview, bytes.Clone(t.messages.loadEvidence(stored)), nil
}

func (t *reportTable) exportReportFile(messageID string) ([]byte, error) {
	_, evidence, err := t.getEvidence(messageID)
	if err != nil {
		return nil, err
	}
	return reportwire.EncodeFile(evidence, t.describeKeys(evidence, true)), nil
}

// describeKeys names the keys under which the chain of an encoded report is valid. It returns nil if none are held.
func (t *reportTable) describeKeys(encoded []byte, withDirectory bool) *hushpb.ReportAttachments {
	matches := t.listVerifyingDirectories(encoded)
	if len(matches) == 0 {
		return nil
	}
	attachments := &hushpb.ReportAttachments{KeysId: reportwire.ComputeKeysID(matches[0])}
	// Of two directories with the same franking keys, one may have been given to this member alone.
	if withDirectory && len(matches) == 1 {
		attachments.Directory = matches[0].Signed
	}
	return attachments
}

// listVerifyingDirectories returns the held directories under which the chain of an encoded report is valid.
func (t *reportTable) listVerifyingDirectories(encoded []byte) (matches []*directory.Directory) {
	report, err := franking.ParseReport(encoded)
	if err != nil {
		return nil
	}
	for _, keys := range t.documents.ListDirectories(report.Round) {
		if (franking.Verifier{Network: t.network.ID, HopKeys: keys.FrankingKeys}).VerifyChain(report) == nil {
			matches = append(matches, keys)
		}
	}
	return matches
}

func (t *reportTable) buildProof(reportID string) (ReportProof, error) {
	report, err := t.getReport(reportID)
	if err != nil {
		return ReportProof{}, err
	}
	if report.Submitted == nil {
		return ReportProof{}, fmt.Errorf("%w: the report is not yet submitted", ErrNotAllowed)
	}
	filing, documents := report.Filing, t.documents
	recipient := documents.FindDirectory(report.Submitted.DirectorySerial)
	if recipient == nil {
		return ReportProof{}, fmt.Errorf("%w: the report is too old: directory %d is no longer retained", ErrNotAllowed, report.Submitted.DirectorySerial)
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
		Version: proofVersion, Genesis: bytes.Clone(t.network.Genesis), Directories: hushpb.Marshal(directories),
		Report: bytes.Clone(filing.Report), Category: Category(filing.Category.String()), Secret: filing.Secret[:], Attempt: report.Submitted.Number,
		DirectorySerial: recipient.Serial, Attachments: bytes.Clone(report.Submitted.Attachments), Acknowledgements: slices.Clone(report.Submitted.Acknowledgements),
	}
	if submittedRound, _ := findCompletionRound(t.network, proof.Acknowledgements); report.hasVerdict() && !mayAnswerEarlierReport(submittedRound, report.Answer) {
		proof.Answer = hushpb.Marshal(report.Answer.Signed)
	}
	return proof, nil
}
