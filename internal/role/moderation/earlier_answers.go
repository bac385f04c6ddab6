package moderation

import (
	"hushmarket.example/hush/franking"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/protocol/reportwire"
	"hushmarket.example/hush/internal/role/moderation/state"
)

// parseEarlierVerdict returns the verdict of one of the first two releases that opened carries, and the ID of its
// case. It returns nil unless moderation signed that verdict for this report, and it joined a case.
func parseEarlierVerdict(network *directory.Network, opened *reportwire.Opened) (verdict *hushpb.ReportAnswer, caseID string) {
	signed := opened.Attachments.GetVerdict()
	if signed == nil {
		return nil, ""
	}
	if answer, err := reportwire.VerifyAnswer(network, opened.Report, signed); err != nil || answer.HasFilingHash() || answer.DueRound == 0 {
		return nil, ""
	}
	var found finding
	report, err := franking.ParseReport(opened.Report)
	if err == nil {
		found.MessageID, err = franking.ComputeMessageID(network.ID, report)
	}
	if err == nil {
		verdict, err = hushpb.Unmarshal[hushpb.ReportAnswer](signed.Payload)
	}
	if err != nil {
		return nil, ""
	}
	return verdict, found.formatCaseID()
}

// repeatEarlierResolutions returns the answers to those of reports that one of the first two releases has resolved, and the other reports.
func (m *Moderation) repeatEarlierResolutions(reports []*decidedReport) (answers []*hushpb.AnswerRecord, remaining []*decidedReport, err error) {
	err = m.readState(func(view *state.View) {
		for _, report := range reports {
			verdict := report.earlierVerdict
			if verdict != nil {
				verdict.Resolution = uint32(view.FindEarlierResolution(report.earlierCaseID, report.describeReporter(), convertRoundToUnixMs(m.env.Network, verdict.ReportRound)))
			}
			if verdict.GetResolution() == 0 {
				remaining = append(remaining, report)
			} else {
				answers = append(answers, m.sealRepeatedAnswer(report, verdict))
			}
		}
	})
	return answers, remaining, err
}
