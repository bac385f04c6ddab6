package membercli

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"hushmarket.example/hush/client"
	"hushmarket.example/hush/internal/app/safetext"
)

// uploadReportCopy implements --upload-now.
func (i *invocation) uploadReportCopy(report client.Report) error {
	if report.CopyState == client.CopyMissing && i.canSaveReportedFile(report) {
		return errors.New("the report is queued, but you have not downloaded its file: run 'hush message save', and then this command again")
	}
	if _, err := i.CompleteReportCopy(report.ID); err != nil {
		return fmt.Errorf("the report is queued, but nothing is uploaded: %w", err)
	}
	err := i.WaitReportCopy(i.connectClient(), report.ID)
	if errors.Is(err, context.DeadlineExceeded) {
		i.command.PrintErrln("The report is queued, and its file is not yet uploaded. That continues while this profile is online ('hush run').")
	}
	return err
}

func (i *invocation) canSaveReportedFile(report client.Report) bool {
	message, _ := i.GetMessage(report.MessageID) // An erased or deleted message has no attachment.
	blocked, _ := i.ListBlocked()                // The next call fails too.
	return message.Attachment != nil && !slices.Contains(blocked, message.Sender)
}

var copyExplanations = map[client.CopyState]string{
	client.CopyMissing: "You have not downloaded the file, so the moderator cannot see it.",
	client.CopyWaiting: "Your copy of the file is uploaded in place of a cover upload, which can take days with 'hush run' or 'hush ui' open." +
		" Other commands seldom send one. --upload-now is faster, but an upload just after a report makes it easier to identify you.",
	client.CopyDownloading: "The file is downloading, and is then uploaded, while this profile is online.",
	client.CopyUploading:   "Your copy of the file is not yet uploaded. It is sent while this profile is online.",
	client.CopyUploaded:    "Your copy of the file is uploaded.",
}

// explainCopy returns the lines that follow the state of report, each after a line break.
func explainCopy(report client.Report) string {
	explanation := copyExplanations[report.CopyState]
	if explanation == "" {
		return ""
	}
	if report.IsCopyPreviewOnly {
		explanation = strings.Replace(explanation, "copy of the file", "copy of the preview", 1) +
			"\nYou have not downloaded the photo, so the moderator can see only its small preview."
	}
	if report.CanDownloadCopy {
		explanation += "\n'hush message save' changes that. If the message is deleted or its sender is blocked, --upload-now does," +
			" which makes it easier to identify you."
	}
	return "\n" + explanation
}

// printCopyExplanations writes to the standard error, so that the table or the JSON stays alone on the standard output.
func (i *invocation) printCopyExplanations(views []reportView) {
	for _, view := range views {
		if explanation := explainCopy(view.Report); explanation != "" && view.State != client.ReportResolved {
			i.command.PrintErrln(view.ID+":", strings.TrimSpace(explanation))
		}
	}
}

// formatReportedFile returns a line of a report's preview, or "".
func formatReportedFile(preview client.ReportPreview) string {
	if preview.AttachmentKind == "" {
		return ""
	}
	return fmt.Sprintf("File\t%s \"%s\" of %d bytes, and your copy of it\n", preview.AttachmentKind, safetext.Escape(preview.FileName), preview.FileSize)
}
