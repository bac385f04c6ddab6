package client

import (
	"bytes"
	"fmt"
	"time"

	"hushmarket.example/hush/franking"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/protocol/reportwire"
)

// getEvidence returns what the report of an incoming message shows, and its encoding.
func (t *reportTable) getEvidence(messageID string) (preview reportPreviewRecord, evidence []byte, err error) {
	message, err := t.messages.getMessage(messageID)
	if err != nil {
		return preview, nil, err
	}
	if message.Author == t.profile.MemberKey {
		return preview, nil, fmt.Errorf("%w: you cannot report your own message", ErrNotAllowed)
	}
	return reportPreviewRecord{
		Sender: franking.FormatFingerprint(message.Author), Kind: message.Content.Kind.String(), Name: message.Content.Name,
		Text: message.Content.Text, Time: time.UnixMilli(message.TimeMs), ReportableUntil: t.messages.findReportDeadline(message),
	}, bytes.Clone(t.messages.loadEvidence(message)), nil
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
