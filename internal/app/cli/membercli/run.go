package membercli

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"hushmarket.example/hush/client"
)

func newRunCommand() *cobra.Command {
	var isBackground bool
	command := &cobra.Command{
		Use:   "run",
		Short: "Stay online until Ctrl-C, and serve this profile's other commands",
		Long: "Stay online until Ctrl-C, and serve this profile's other commands.\n\n" +
			"A client that stays online sends the same traffic whether or not you write. A command that\n" +
			"connects by itself shows the entry server when you used it.",
		Example: "  hush run",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			options, err := readProfileOptions(command)
			if err != nil {
				return err
			}
			member, err := openWhenUnlocked(command.Context(), options)
			if err != nil {
				return err
			}
			member.SetBackground(isBackground)
			command.PrintErrln("Running. Press Ctrl-C to stop.")
			var printer sync.WaitGroup
			defer printer.Wait()
			printer.Go(func() { followNotices(command.Context(), command.ErrOrStderr(), member) })
			err = explainDamage(RunAgent(command.Context(), options.Directory, member))
			warnOfUnsentTexts(command, member.GetStatus())
			return errors.Join(err, member.Close())
		},
	}
	command.Flags().BoolVar(&isBackground, "background", false, "use far less data in this run; messages take up to 3 minutes, and posts longer with over three groups ('hush profile data saver' lasts)")
	return command
}

// warnOfUnsentTexts precedes the end of a command that has kept the member online.
func warnOfUnsentTexts(command *cobra.Command, status client.Status) {
	if status.UnsentTextCount > 0 {
		command.PrintErrf("Unsent messages: %d. They are sent the next time this profile is online ('hush run').\n", status.UnsentTextCount)
	}
	if status.UnsentControlCount > 0 {
		command.PrintErrln("A request, an answer, a report or a change is unsent. It is sent the next time this profile is online ('hush run').")
	}
}

// openWhenUnlocked opens a profile. It waits for as long as a one-shot command can hold the profile by default, but only briefly
// for another agent, which may be stopping.
func openWhenUnlocked(ctx context.Context, options client.Options) (member *client.Client, err error) {
	attempt := func() (err error) {
		member, err = openProfile(options)
		return err
	}
	for deadline := time.Now().Add(defaultTimeout); ; {
		err = retryWhileLocked(ctx, oneShotSendTimeout, attempt)
		if !errors.Is(err, client.ErrLocked) || ctx.Err() != nil || time.Now().After(deadline) || hasAgent(ctx, options.Directory) {
			return member, err
		}
	}
}

func hasAgent(ctx context.Context, home string) bool {
	ctx, cancel := context.WithTimeout(ctx, oneShotSendTimeout)
	defer cancel()
	connection, err := dialAgent(ctx, home)
	if err == nil {
		connection.Close()
	}
	return err == nil
}
