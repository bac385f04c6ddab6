package reports

import (
	"bytes"
	"fmt"
	"time"

	"hushmarket.example/hush/client/internal/schema"
	"hushmarket.example/hush/franking"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/protocol/reportwire"
)

// GetEvidence returns what the report of an incoming message shows, and its encoding.
func (t *Table) GetEvidence(messageID string) (preview schema.ReportPreview, evidence []byte, err error) {
	message, err := t.messages.GetMessage(messageID)
	if err != nil {
		return preview, nil, err
	}
	if message.Author == t.Profile.MemberKey {
		return preview, nil, fmt.Errorf("%w: you cannot report your own message", schema.ErrNotAllowed)
	}
	if message.IsAction() && message.Content.Text == "" {
		return preview, nil, fmt.Errorf("%w: the %s shows nothing to report", schema.ErrNotAllowed, message.Content.Kind)
	}
	return schema.ReportPreview{
		Sender: franking.FormatFingerprint(message.Author), Kind: message.Content.Kind.String(), Name: message.Content.Name,
		Text: message.Content.Text, Time: time.UnixMilli(message.TimeMs), ReportableUntil: t.messages.FindReportDeadline(message),
		AttachmentKind: schema.GetAttachmentKind(message.Content.Attachment), FileName: message.Content.Attachment.Name,
		FileSize: int(message.Content.Attachment.File.Size),
	}, bytes.Clone(t.messages.LoadEvidence(message)), nil
}

func (t *Table) ExportReportFile(messageID string) ([]byte, error) {
	_, evidence, err := t.GetEvidence(messageID)
	if err != nil {
		return nil, err
	}
	return reportwire.EncodeFile(evidence, t.describeKeys(evidence, true)), nil
}

// describeKeys names the keys under which the chain of an encoded report is valid. It returns nil if none are held.
func (t *Table) describeKeys(encoded []byte, withDirectory bool) *hushpb.ReportAttachments {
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
func (t *Table) listVerifyingDirectories(encoded []byte) (matches []*directory.Directory) {
	report, err := franking.ParseReport(encoded)
	if err != nil {
		return nil
	}
	for _, keys := range t.Documents.ListDirectories(report.Round) {
		if (franking.Verifier{Network: t.Network.ID, HopKeys: keys.FrankingKeys}).VerifyChain(report) == nil {
			matches = append(matches, keys)
		}
	}
	return matches
}
