package membercli

import (
	"context"
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"hushmarket.example/hush/client"
	"hushmarket.example/hush/internal/app/safetext"
)

func newAppealCommand() *cobra.Command {
	return action{
		use:     "appeal [TEXT]",
		short:   "Ask a senior moderator to end your suspension, or read their answer",
		example: "appeal \"Someone else had my phone\"\nappeal - < appeal.txt\nappeal",
		readInput: func(command *cobra.Command, arguments []string) (string, error) {
			if len(arguments) == 0 {
				return "", nil
			}
			return readTextArgument(command, []string{"", arguments[0]})
		},
		run: runAppeal,
	}.buildCommand()
}

func runAppeal(i *invocation) (err error) {
	var appeal client.Appeal
	if len(i.arguments) == 0 {
		appeal, err = i.GetAppeal(i.ctx)
	} else {
		appeal, err = i.SubmitAppeal(i.ctx, i.caller.Input)
	}
	if errors.Is(err, context.DeadlineExceeded) { // Nothing is queued, so the usual hint would be false.
		return fmt.Errorf("moderation did not answer, so run the command again: %s", err.Error())
	} else if err != nil {
		return err
	}
	summary := map[client.AppealState]string{
		client.AppealNone:       "This account is not suspended.",
		client.AppealPending:    "Your appeal awaits a senior moderator. Run 'hush appeal' for their answer.",
		client.AppealUpheld:     "A senior moderator has kept the suspension.",
		client.AppealReinstated: "The suspension has ended.",
	}[appeal.State]
	if appeal.CanSubmit {
		summary = "You can appeal this suspension once, with 'hush appeal TEXT'. The moderators see your text and your member ID."
	}
	if text := appeal.Text + appeal.Answer; text != "" { // At most one is set.
		summary += "\n" + textIndent + safetext.RenderLines(text, textIndent)
	}
	return i.printLine(appeal, "%s", summary)
}
