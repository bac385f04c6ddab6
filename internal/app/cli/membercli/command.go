// Package membercli implements a member's commands on top of package client.
//
// One process at a time opens a profile. A command therefore runs inside the profile's running
// client if there is one (agent.go), and otherwise opens the profile itself, and goes online only
// if it needs the network.
package membercli

import (
	"context"
	"errors"
	"fmt"
	"os"
	"strings"
	"sync"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"hushmarket.example/hush/client"
	"hushmarket.example/hush/internal/app/cli"
	"hushmarket.example/hush/internal/base/notify"
)

const (
	passphraseVariable = "HUSH_PASSPHRASE"
	defaultTimeout     = 2 * time.Minute
	lockRetryDelay     = 100 * time.Millisecond
)

// AddCommands adds the member's commands, and the --home flag, to root.
func AddCommands(root *cobra.Command, groupID string) {
	root.PersistentFlags().String("home", "", "member profile `directory` (default $HUSH_HOME, or hush in the user configuration directory)")
	for _, command := range []*cobra.Command{
		newUICommand(), newJoinCommand(), newRunCommand(), newContactCommand(), newGroupCommand(),
		newSendCommand(), newReadCommand(), newChatCommand(), newMessageCommand(),
		newReportCommand(), newReportsCommand(), newAppealCommand(), newProfileCommand(),
	} {
		command.GroupID = groupID
		root.AddCommand(command)
	}
}

// action defines a command that works on an open profile.
type action struct {
	// use names the arguments; those in brackets are optional, and a last one with "..." can be repeated.
	use, short, example string
	addFlags            func(*pflag.FlagSet)
	// readInput gets what the command needs from the terminal or standard input. Unlike run, it is
	// always called in the user's own process.
	readInput func(*cobra.Command, []string) (string, error)
	// readFiles is readInput for a file to send.
	readFiles func(*cobra.Command) ([]client.PreparedFile, error)
	// checkPaths runs in the user's own process too, before the profile is opened.
	checkPaths func(*invocation) error
	run        func(*invocation) error
}

func (a action) buildCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     a.use,
		Short:   a.short,
		Example: "  hush " + strings.ReplaceAll(a.example, "\n", "\n  hush "),
		Args:    a.validateArguments,
		RunE:    a.executeCommand,
	}
	cli.AddJSONFlag(command)
	addTimeoutFlag(command)
	if a.addFlags != nil {
		a.addFlags(command.Flags())
	}
	return command
}

func (a action) validateArguments(_ *cobra.Command, arguments []string) error {
	switch names := strings.Fields(a.use)[1:]; {
	case len(arguments) > len(names) && !strings.HasSuffix(a.use, "..."):
		return fmt.Errorf("unexpected argument %q: put quotes around text that has spaces", arguments[len(names)])
	case len(arguments) < len(names)-strings.Count(a.use, "["):
		return fmt.Errorf("the argument %s is missing", names[len(arguments)])
	default:
		return nil
	}
}

func newParentCommand(use, short string, actions ...action) *cobra.Command {
	parent := &cobra.Command{Use: use, Short: short}
	for _, action := range actions {
		parent.AddCommand(action.buildCommand())
	}
	parent.Example = actions[0].buildCommand().Example
	return parent
}

func (a action) executeCommand(command *cobra.Command, arguments []string) (err error) {
	call := &invocation{command: command, arguments: arguments}
	if forwarded, isForwarded := command.Context().Value(forwardedKey{}).(forwardedCall); isForwarded {
		call.Client, call.caller = forwarded.member, forwarded.caller
		return call.runWithTimeout(command.Context(), a.run)
	}
	home, err := getHome(command)
	if err != nil {
		return err
	}
	if call.caller.WorkingDirectory, err = os.Getwd(); err != nil {
		return err
	}
	if a.checkPaths != nil {
		if err := a.checkPaths(call); err != nil {
			return err
		}
	}
	if a.readInput != nil {
		if call.caller.Input, err = a.readInput(command, arguments); err != nil {
			return err
		}
	}
	if a.readFiles != nil {
		if call.caller.Files, err = a.readFiles(command); err != nil {
			return err
		}
	}
	readOptions := sync.OnceValues(func() (client.Options, error) { return readProfileOptions(command) })
	return retryWhileLocked(command.Context(), getTimeout(command), func() error {
		if isAnswered, err := forwardCommand(home, call); isAnswered {
			return err
		}
		options, err := readOptions()
		if err != nil {
			return err
		}
		if call.Client, err = openProfile(options); err != nil {
			return err
		}
		return errors.Join(call.runOneShot(a.run), call.Close())
	})
}

// retryWhileLocked repeats attempt while it returns client.ErrLocked, for at most timeout. The
// profile's lock may belong to a one-shot command, or to a client that is still starting.
func retryWhileLocked(ctx context.Context, timeout time.Duration, attempt func() error) error {
	for deadline := time.Now().Add(timeout); ; {
		if err := attempt(); !errors.Is(err, client.ErrLocked) || time.Now().After(deadline) || notify.Sleep(ctx, lockRetryDelay) != nil {
			return err
		}
	}
}

func addWaitFlag(flags *pflag.FlagSet) {
	flags.Bool("wait", false, "return only when the outcome is known")
}

func addOfflineFlag(flags *pflag.FlagSet) {
	flags.Bool("offline", false, "show what is stored, without connecting")
}

func addUndoFlag(flags *pflag.FlagSet) {
	flags.Bool("undo", false, "reverse this setting")
}

func addTimeoutFlag(command *cobra.Command) {
	command.Flags().Duration("timeout", defaultTimeout, "how long to wait for the network")
}

func getTimeout(command *cobra.Command) time.Duration {
	timeout, _ := command.Flags().GetDuration("timeout")
	return timeout
}
