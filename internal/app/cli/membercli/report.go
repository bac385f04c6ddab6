package membercli

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"hushmarket.example/hush/client"
	"hushmarket.example/hush/internal/app/cli"
	"hushmarket.example/hush/internal/app/safetext"
)

// verdictWaitTimeout bounds the wait of "hush reports" for moderation, which normally answers within 3 rounds.
const verdictWaitTimeout = 10 * time.Second

type reportView struct {
	client.Report
	Preview previewView `json:"preview,omitzero"`
}

type previewView struct {
	client.ReportPreview
	// TextBase64 is as in messageView.
	TextBase64 []byte `json:"text_base64,omitempty"`
}

func newPreviewView(preview client.ReportPreview) previewView {
	if utf8.ValidString(preview.Text) {
		return previewView{ReportPreview: preview}
	}
	return previewView{preview, []byte(preview.Text)}
}

func newReportCommand() *cobra.Command {
	command := action{
		use:     "report ID...",
		short:   "Report a message, name or request to the moderators, anonymously",
		example: "report \"$MESSAGE_ID\" --preview\nreport \"$MESSAGE_ID\" --category threat --block --wait",
		addFlags: func(flags *pflag.FlagSet) {
			addWaitFlag(flags)
			flags.String("category", string(client.CategoryOther), "threat, harassment, spam or other")
			flags.Int("version", 0, "report version `N` of each message, where 1 is the first; an edit also has an ID of its own")
			flags.Bool("block", false, "also block the sender")
			flags.Bool("upload-now", false, "send a reported file to the moderators at once, which makes it easier to identify you")
			flags.Bool("preview", false, "show what a moderator would see, and send nothing")
			flags.String("export", "", "write the report to `FILE`, and send nothing")
			flags.String("proof", "", "write the signed proof of an earlier report's submission and answer to `FILE`")
		},
		run: reportMessage,
	}.buildCommand()
	command.MarkFlagsMutuallyExclusive("preview", "export", "proof", "wait")
	command.MarkFlagsMutuallyExclusive("preview", "export", "proof", "block")
	command.MarkFlagsMutuallyExclusive("preview", "export", "proof", "upload-now")
	return command
}

func reportMessage(i *invocation) error {
	if len(i.arguments) > 1 {
		return reportSeveralMessages(i)
	}
	messageID, err := i.selectVersion(i.arguments[0])
	if err != nil {
		return err
	}
	if i.command.Flags().Changed("export") {
		encoded, err := i.ExportReportFile(messageID)
		if err != nil {
			return err
		}
		return i.saveOutput(outputFile{Kind: outputExport}, encoded)
	}
	if i.command.Flags().Changed("proof") {
		proof, err := i.GetReportProof(messageID)
		if err != nil {
			return err
		}
		encoded, err := json.Marshal(proof)
		if err != nil {
			return err
		}
		return i.saveOutput(outputFile{Kind: outputProof}, encoded)
	}
	preview, err := i.previewReport(messageID)
	if err != nil {
		return err
	}
	if i.getBool("preview") {
		return i.printLine(newPreviewView(preview), "A moderator would see only this, and not who reported it:\nSender\t%s\nSent\t%s\nKind\t%s\n%s%s%s\nYou can report it until %s.",
			preview.Sender, i.caller.Zone.FormatTime(preview.Time), preview.Kind, formatReportedFile(preview), textIndent,
			safetext.RenderLines(strings.TrimPrefix(preview.Name+"\n"+preview.Text, "\n"), textIndent), i.caller.Zone.FormatTime(preview.ReportableUntil))
	}
	views, err := i.submitReports([]reportTarget{{messageID, preview.Sender}})
	if err != nil {
		return err
	}
	return i.printLine(views[0], "Report %s. Follow it with 'hush reports'.%s", views[0].State, explainCopy(views[0].Report))
}

func newReportsCommand() *cobra.Command {
	return action{use: "reports", short: "Show the status of your reports", example: "reports", addFlags: addOfflineFlag, run: listReports}.buildCommand()
}

// fetchAnswers reads the answers that exist, and then waits up to verdictWaitTimeout for the missing verdicts.
func (i *invocation) fetchAnswers() error {
	i.detectCopiedFiles()
	if err := i.RefreshReports(i.connectClient()); isOnlineTimeout(err, i.GetStatus()) {
		i.command.PrintErrln("Not up to date yet. This is what has arrived. Run the command again, or keep 'hush run' open.")
		return nil
	} else if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(i.ctx, verdictWaitTimeout)
	defer cancel()
	reports, err := i.ListReports()
	for index := 0; err == nil && index < len(reports); index++ {
		_, err = i.WaitVerdict(ctx, reports[index].ID)
	}
	if errors.Is(err, context.DeadlineExceeded) {
		i.command.PrintErrln("A report has no verdict yet. It is sent until it has one, whenever this profile is online ('hush run').")
		return nil
	}
	return err
}

// listReports prints the stored reports even if it then fails because an answer did not arrive in time.
func listReports(i *invocation) error {
	var fetchErr error
	if !i.getBool("offline") {
		fetchErr = i.fetchAnswers()
	}
	if errors.Is(fetchErr, client.ErrSuspended) {
		i.command.PrintErrln("A moderator has suspended this account, so no new answer arrives.", i.formatSuspension())
		fetchErr = nil
	}
	reports, err := i.ListReports()
	if err == nil {
		views := make([]reportView, len(reports))
		for index, report := range reports {
			views[index] = reportView{report, newPreviewView(report.Preview)}
		}
		i.printCopyExplanations(views)
		err = cli.PrintTable(i.command, views, "ID\tCATEGORY\tSTATE\tDUE\tRESOLUTION", func(report reportView) []any {
			return []any{report.ID, report.Category, report.State, i.caller.Zone.FormatTime(report.DueAt), cmp.Or(report.Resolution, "-")}
		})
	}
	return cmp.Or(fetchErr, err)
}
