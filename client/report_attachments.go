package client

import (
	"hushmarket.example/hush/franking"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/protocol/reportwire"
)

// buildAttachments returns the encoded attachments of an attempt of report in plan's round.
func (c *Client) buildAttachments(report *reportRecord, plan *roundPlan) []byte {
	attachments := c.describeKeys(report.Filing.Report, report.IsDirectoryRequested)
	if attachments == nil { // No token is spent on a report that may not open a case.
		return hushpb.Marshal(&hushpb.ReportAttachments{KeysId: report.FileKeysID})
	}
	attachments.Token = c.createToken(report, plan)
	return reportwire.EncodeAttachments(attachments)
}

// describeKeys names the keys under which the chain of an encoded report is valid. It returns nil if none are held.
func (c *Client) describeKeys(encoded []byte, withDirectory bool) *hushpb.ReportAttachments {
	matches := c.listVerifyingDirectories(encoded)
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
