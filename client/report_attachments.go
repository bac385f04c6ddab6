package client

import (
	"hushmarket.example/hush/franking"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/protocol/reportwire"
)

// buildAttachments returns the encoded attachments of an attempt of report in plan's round.
func (c *Client) buildAttachments(report *reportRecord, plan *roundPlan) []byte {
	matches := c.listVerifyingDirectories(report.Filing.Report)
	if len(matches) == 0 {
		return nil // No token is spent on a report that cannot open a case.
	}
	attachments := &hushpb.ReportAttachments{KeysId: reportwire.ComputeKeysID(matches[0]), Token: c.createToken(report, plan)}
	encoded := hushpb.Marshal(attachments)
	// Of two directories with the same franking keys, one may have been given to this member alone.
	if report.IsDirectoryRequested && len(matches) == 1 {
		attachments.Directory = matches[0].Signed
		if extended := hushpb.Marshal(attachments); len(extended) <= reportwire.MaxAttachmentsSize {
			return extended
		}
	}
	return encoded
}

// listVerifyingDirectories returns the held directories under which the chain of an encoded report is valid.
func (c *Client) listVerifyingDirectories(encoded []byte) (matches []*directory.Directory) {
	report, err := franking.ParseReport(encoded)
	if err != nil {
		return nil
	}
	for _, keys := range c.session.Store().ListDirectories(report.Round) {
		if (franking.Verifier{Network: c.network.ID, HopKeys: keys.FrankingKeys}).VerifyChain(report) == nil {
			matches = append(matches, keys)
		}
	}
	return matches
}
