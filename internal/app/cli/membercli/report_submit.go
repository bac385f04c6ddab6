package membercli

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"hushmarket.example/hush/client"
	"hushmarket.example/hush/internal/app/cli"
)

// reportTarget is a version of a message that can be reported.
type reportTarget struct{ messageID, sender string }

func (i *invocation) previewReport(messageID string) (client.ReportPreview, error) {
	preview, err := i.PreviewReport(messageID)
	if errors.Is(err, client.ErrNotFound) && !i.getBool("preview") { // A report outlives its message, and can be repeated.
		if earlier, reportErr := i.GetReport(messageID); reportErr == nil && earlier.ID == earlier.MessageID {
			preview, err = earlier.Preview, nil
		}
	}
	return preview, err
}

// submitReports queues a separate report of each of targets (I3), and then sends them all.
func (i *invocation) submitReports(targets []reportTarget) (views []reportView, _ error) {
	category := client.Category(strings.ToLower(strings.TrimSpace(i.getString("category"))))
	var reports []client.Report
	for _, target := range targets {
		report, err := i.SubmitReport(target.messageID, category)
		if err == nil && i.getBool("block") {
			err = i.SetBlocked(target.sender, true)
		}
		if err != nil {
			return nil, err
		}
		if !slices.ContainsFunc(reports, func(other client.Report) bool { return other.ID == report.ID }) {
			reports = append(reports, report)
		}
	}
	for _, report := range reports {
		// Among several reports, those of texts have nothing to upload.
		if i.getBool("upload-now") && (len(reports) == 1 || report.Preview.AttachmentKind != "") {
			if err := i.uploadReportCopy(report); err != nil {
				return nil, err
			}
		}
	}
	if err := i.sendQueued(func(ctx context.Context) error {
		for _, report := range reports {
			if _, err := i.WaitVerdict(ctx, report.ID); err != nil {
				return err
			}
		}
		i.waitIfOneShot(i.FlushContactRepairs) // A restore needs the reports' copies.
		return nil
	}); err != nil {
		return nil, err
	}
	for _, report := range reports {
		current, err := i.GetReport(report.ID)
		if err != nil {
			return nil, err
		}
		views = append(views, reportView{current, newPreviewView(current.Preview)})
	}
	return views, nil
}

// reportSeveralMessages reports none unless each argument can be reported.
func reportSeveralMessages(i *invocation) error {
	for _, flagName := range []string{"preview", "export", "proof"} {
		if i.command.Flags().Changed(flagName) {
			return fmt.Errorf("--%s takes one ID, and there are %d", flagName, len(i.arguments))
		}
	}
	targets := make([]reportTarget, len(i.arguments))
	for index, argument := range i.arguments {
		var preview client.ReportPreview
		messageID, err := i.selectVersion(argument)
		if err == nil {
			preview, err = i.previewReport(messageID)
		}
		if err != nil {
			return fmt.Errorf("nothing was reported, because of %q: %w", argument, err)
		}
		targets[index] = reportTarget{messageID, preview.Sender}
	}
	i.command.PrintErrln("Each message is a separate, anonymous report.",
		"Several at once can still suggest who reported: whoever received them all.")
	views, err := i.submitReports(targets)
	if err != nil {
		return err
	}
	i.printCopyExplanations(views)
	return cli.PrintTable(i.command, views, "ID\tCATEGORY\tSTATE",
		func(view reportView) []any { return []any{view.ID, view.Category, view.State} })
}
