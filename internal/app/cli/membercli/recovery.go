package membercli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/spf13/cobra"

	"hushmarket.example/hush/client"
	"hushmarket.example/hush/internal/app/cli"
)

const (
	newPassphraseVariable = "HUSH_NEW_PASSPHRASE"

	stolenProfileHint = "If that copy is not yours, someone has your keys: ask a moderator to suspend this member, and join again with a new invite."
	confirmHint       = "Your links are paused, and your name is not repeated to anyone. Check 'hush contact links' and 'hush profile show'\n" +
		"after going online, and then run 'hush profile confirm'. Messages that were unsent are held: 'hush message retry ID' sends one."
)

var gapTexts = map[client.GapKind]string{
	client.GapAwaitingResend: "messages could not be decrypted; they appear once the contact is online",
	client.GapLateWelcome:    "posts may be missing, because an admin sent you the group's key late",
	client.GapLost:           "messages could not be decrypted, and the contact no longer has them",
	client.GapRestored:       "messages may be missing after a restore; those that the contact or the network still has are recovered",
}

func (i *invocation) writeGaps(output io.Writer, conversation client.Conversation) error {
	gaps, err := i.ListGaps(conversation.ID)
	for _, gap := range gaps {
		fmt.Fprintf(output, "Gap, %s to %s: %s.\n", i.caller.Zone.FormatTime(gap.Start), i.caller.Zone.FormatTime(gap.End), gapTexts[gap.Kind])
	}
	return err
}

// detectCopiedFiles lets a one-shot command read the log, for at most a quarter of its --timeout.
func (i *invocation) detectCopiedFiles() {
	i.waitIfOneShot(func(ctx context.Context) error {
		ctx, cancel := context.WithTimeout(ctx, getTimeout(i.command)/4)
		defer cancel()
		return i.Sync(ctx)
	})
}

// connectToLog goes online. A one-shot command exchanges no message meanwhile, because it may block the recipient or
// delete the chat. The context ends after a quarter of --timeout.
func (i *invocation) connectToLog() (context.Context, context.CancelFunc) {
	if i.goOnline != nil && !i.isConnected {
		i.SetConversationsPaused(true) // connectClient ends the pause.
		i.goOnline()
	}
	return context.WithTimeout(i.ctx, getTimeout(i.command)/4)
}

// syncNicknames reads the log once. Without it, copied files resolve no nickname.
func (i *invocation) syncNicknames() error {
	if i.hasCheckedNicknames {
		return nil
	}
	i.hasCheckedNicknames = true
	ctx, cancel := i.connectToLog()
	defer cancel()
	switch {
	case i.SyncSettings(ctx) == nil || i.GetProfile().IsRecovering:
	case i.GetProfile().IsCopied:
		return errors.New("nothing was done: this profile's files were copied, and its nicknames could not be checked online\n" +
			"try again when it is online, or pass the ID or the fingerprint from 'hush chat list'")
	default:
		i.command.PrintErrln("Using the stored nicknames, which could not be checked online. They may be outdated if this profile's files are an old copy.")
	}
	return nil
}

// confirmDeletion is confirmChange for a deletion, which a one-shot command first tries to log.
func (i *invocation) confirmDeletion(err error, message string) error {
	if err == nil && i.goOnline != nil {
		ctx, cancel := i.connectToLog()
		defer cancel()
		if i.FlushSettings(ctx) != nil {
			i.command.PrintErrln("Until this profile is next online, restoring a backup would undo the deletion.")
		}
	}
	return i.confirmChange(err, message)
}

// withRecoveredName delays run, which sends the display name, until a restored profile has read any later name from its log.
func withRecoveredName(run func(*invocation) error) func(*invocation) error {
	return func(i *invocation) error {
		if !i.GetProfile().IsRecovering {
			i.detectCopiedFiles()
		}
		if i.GetProfile().IsRecovering && i.Sync(i.connectClient()) != nil && i.GetProfile().IsRecovering {
			return errors.New("nothing was done: this restored profile has not yet recovered its display name\ntry again when it is online")
		}
		return run(i)
	}
}

// listCopyNotices returns the notices that another copy of the profile has caused.
func listCopyNotices(member *client.Client) []client.Notice {
	notices, _ := member.ListNotices() // A stopped client fails the command itself.
	return slices.DeleteFunc(notices, func(notice client.Notice) bool {
		return notice.Kind != client.NoticeOtherCopy && notice.Kind != client.NoticeOutdated
	})
}

// followNotices prints each notice as it arises, until ctx ends.
func followNotices(ctx context.Context, output io.Writer, member *client.Client) {
	printed := map[client.Notice]bool{}
	for ctx.Err() == nil {
		events, unsubscribe := member.Subscribe(1024)
		stop := context.AfterFunc(ctx, unsubscribe)
		for event, isOpen := (client.Event{Kind: client.EventNotices}), true; isOpen; event, isOpen = <-events {
			if event.Kind == client.EventNotices {
				notices, _ := member.ListNotices() // A stopped client ends the outer loop.
				writeNotices(output, nil, slices.DeleteFunc(slices.Clone(notices), func(notice client.Notice) bool { return printed[notice] }))
				clear(printed)
				for _, notice := range notices {
					printed[notice] = true
				}
			}
		}
		stop()
		if _, err := member.ListNotices(); err != nil {
			return
		}
	}
}

// explainDamage adds the next step to client.ErrDamagedProfile.
func explainDamage(err error) error {
	if errors.Is(err, client.ErrDamagedProfile) {
		return fmt.Errorf("%w\nrun 'hush profile restore FILE' with a backup; it keeps the damaged files in a subdirectory", err)
	}
	return err
}

func newPassphraseCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "passphrase", Short: "Change the profile's passphrase (new one: prompt or " + newPassphraseVariable + ")", Example: "  hush profile passphrase",
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			options, err := readProfileOptions(command)
			if err != nil {
				return err
			}
			passphrase, err := cli.ReadPassphrase(newPassphraseVariable, "Choose a new passphrase", true)
			if err != nil {
				return err
			}
			return (&invocation{command: command}).confirmChange(explainDamage(client.ChangePassphrase(options, passphrase)),
				"Changed. Backups and earlier copies of this profile keep their passphrases.")
		},
	}
	cli.AddJSONFlag(command)
	return command
}
