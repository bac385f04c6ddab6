package membercli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"hushmarket.example/hush/client"
	"hushmarket.example/hush/internal/app/cli"
	"hushmarket.example/hush/internal/app/safetext"
)

const backupPassphraseVariable = "HUSH_BACKUP_PASSPHRASE"

var noticeTexts = map[client.NoticeKind]string{
	client.NoticeRemoved:      "An admin removed you from a group. 'hush chat list' shows which.",
	client.NoticeChangeFailed: "A change that you made to a group did not take effect. 'hush group log' says why.",
	client.NoticeRequestReturned: "The admin whom you asked can no longer add you to a group, or no answer has arrived in 30 days. " +
		"Ask another admin for a link.",
	client.NoticeRequestUnproven:   "An earlier version of Hush made a request that upgraded members ignore. 'hush chat list' shows it as pending. Ask again with the link.",
	client.NoticeResynchronized:    "You had missed a change of a group's key, and have it now. Posts may be missing, and your latest ones did not reach the group. 'hush read' marks where.",
	client.NoticeRemovalDelayed:    "A removal from a group reached you late. Until then, that member could read your posts, and you may see theirs.",
	client.NoticeGroupWithoutAdmin: "The last admins of a group have left. Its longest-standing member becomes admin when next online.",
	client.NoticeGroupUnconfirmed:  "Your posts to a group wait for an admin, because you were away for over 30 days. See 'hush group confirm'.",
	client.NoticeGroupDiverged:     "You and an admin of a group have different keys, so you miss each other's posts. To take theirs, run 'hush group join' with a link from them.",
	client.NoticeMissedMessages:    "You were offline for longer than messages are kept. Unread messages from before this time are lost.",
	client.NoticeUndecryptable:     "A contact's message could not be decrypted, and they no longer have it. 'hush read' marks the gap.",
	client.NoticeAwaitingResend:    "A contact's message could not be decrypted. It appears once they are online.",
	client.NoticeRestored: "This profile was restored from a backup of that time. Later messages, contacts, groups, blocks and revocations are recovered " +
		"as far as the network (30 days) and your contacts still have them. Disappearing messages that you had read or sent, and unsent changes to groups, are not. " +
		"What you deleted stays deleted, unless you deleted it after you were last online.",
	client.NoticeGroupNotRestored: "A group that you joined at this time could not be restored, because the network no longer has its keys. " +
		"Ask an admin for a new link.",
	client.NoticeTextsReturned: "The restore recovered disappearing messages as unread. You may have read them while offline. " +
		"They disappear once you read them again.",
	client.NoticeSettingsExpired: "Some changes to your name, contacts, blocks and settings from after this time could not be recovered, and deleted messages may have returned. " +
		"Check them, and add missing contacts again: until then, their messages do not reach you.",
	client.NoticeOutdated:  "Another copy of this profile was in use, or this one was restored from copied files. Hush recovers what it can. Use only one copy. " + stolenProfileHint,
	client.NoticeOtherCopy: "Another copy of this profile is in use. Stop one of the two, and do not use it again. " + stolenProfileHint,
	client.NoticeRollback:  "the servers lost messages that they stored after this time; those are sent again when their authors are online, unless they deleted them or can no longer post; your own posts are then held",
	client.NoticeWarning:   "A moderator warned you.",
}

func getHome(command *cobra.Command) (string, error) {
	if home := cmp.Or(command.Flag("home").Value.String(), os.Getenv("HUSH_HOME")); home != "" {
		return filepath.Abs(home)
	}
	configDirectory, err := os.UserConfigDir()
	if err != nil {
		return "", fmt.Errorf("%w: pass --home", err)
	}
	return filepath.Join(configDirectory, "hush"), nil
}

const (
	unfinishedMoveHint = "run 'hush ui' to save its file, erase it or cancel the move, or pass --home with another directory"
	confirmMoveHint    = "Your links are paused until you run 'hush profile confirm'."
)

// readProfileOptions returns the options that open command's profile, and may prompt for the passphrase.
func readProfileOptions(command *cobra.Command) (client.Options, error) {
	home, err := getHome(command)
	if err != nil {
		return client.Options{}, err
	}
	if !client.HasProfile(home) && client.HasMovedBackup(home) {
		return client.Options{}, fmt.Errorf("the profile in %s has moved to another device\n%s", home, unfinishedMoveHint)
	} else if !client.HasProfile(home) {
		return client.Options{}, fmt.Errorf("%s holds no profile: run 'hush join CODE --name NAME', or pass --home", home)
	}
	passphrase, err := cli.ReadPassphrase(passphraseVariable, "Passphrase", false)
	return client.Options{Directory: home, Passphrase: passphrase}, err
}

func openProfile(options client.Options) (*client.Client, error) {
	member, err := client.Open(options)
	if errors.Is(err, client.ErrWrongPassphrase) && options.Passphrase == os.Getenv(passphraseVariable) {
		err = fmt.Errorf("%w\ncorrect %s, or unset it to get a prompt", err, passphraseVariable)
	} else if errors.Is(err, client.ErrNoProfile) {
		err = fmt.Errorf("%w: run 'hush join CODE --name NAME'", err)
	}
	return member, explainDamage(err)
}

// createProfile asks for a new passphrase, calls create, and prints the profile.
func createProfile(command *cobra.Command, create func(client.Options) (*client.Client, error)) error {
	home, err := getHome(command)
	if err != nil {
		return err
	}
	passphrase, err := cli.ReadPassphrase(passphraseVariable, "Choose a passphrase for this profile", true)
	if err != nil {
		return err
	}
	member, err := create(client.Options{Directory: home, Passphrase: passphrase})
	if errors.Is(err, client.ErrUnfinishedMove) {
		return fmt.Errorf("%w\n%s", err, unfinishedMoveHint)
	} else if err != nil {
		return err
	}
	profile := member.GetProfile()
	return errors.Join(member.Close(), cli.Print(command, profile, func(output io.Writer) {
		if profile.IsMoved {
			fmt.Fprintf(output, "You are %s, member %s.\nThe profile has moved here. What was unsent leaves when it is next online.\n%s\n",
				safetext.Escape(profile.Name), profile.Member, confirmMoveHint)
			return
		} else if !profile.RestoredFrom.IsZero() {
			fmt.Fprintf(output, "You are %s, member %s.\nBackup of %s: %s\n%s\n",
				safetext.Escape(profile.Name), profile.Member, cli.FormatTime(profile.RestoredFrom), noticeTexts[client.NoticeRestored], confirmHint)
			return
		}
		fmt.Fprintf(output, "You are %s, member %s.\nNext: 'hush ui' serves your page, and 'hush contact link' prints a link to give to others.\n",
			safetext.Escape(profile.Name), profile.Member)
	}))
}

func newJoinCommand() *cobra.Command {
	var name string
	command := &cobra.Command{
		Use:     "join CODE",
		Short:   "Create a profile from an invite code or a join link",
		Example: "  hush join \"$CODE\" --name Organizer",
		Args:    cobra.MinimumNArgs(1), // The shell splits a code that was pasted with spaces.
		RunE: func(command *cobra.Command, arguments []string) error {
			code := strings.Join(arguments, " ")
			groupLink, err := findLinkedGroup(code)
			if err != nil {
				return err
			}
			return createProfile(command, func(options client.Options) (*client.Client, error) {
				ctx, cancel := context.WithTimeout(command.Context(), getTimeout(command))
				defer cancel()
				defer cli.ExplainWait(command.ErrOrStderr(), func() string { return "the network has not answered" })()
				member, err := client.JoinWithGroup(ctx, options, code, name, groupLink)
				if err == nil && groupLink != "" {
					requestLinkedGroup(command, member, groupLink)
				} else if errors.Is(err, client.ErrExists) {
					err = fmt.Errorf("%w\npass --home with another directory for a second profile", err)
				} else if errors.Is(err, client.ErrWrongPassphrase) {
					err = fmt.Errorf("%w\nthis directory already holds a profile: pass --home with another directory", err)
				}
				return member, err
			})
		},
	}
	command.Flags().StringVar(&name, "name", "", "the display name that your contacts see")
	cobra.CheckErr(command.MarkFlagRequired("name"))
	addWaitFlag(command.Flags())
	cli.AddJSONFlag(command)
	addTimeoutFlag(command)
	return command
}

func newProfileCommand() *cobra.Command {
	command := newParentCommand("profile", "Show, rename, back up or restore your profile, or change its passphrase",
		action{use: "show", short: "Show your fingerprint, the connection and any notices", example: "profile show", run: showProfile},
		action{
			use: "rename NAME", short: "Change the display name that others see", example: "profile rename Steward", addFlags: addWaitFlag,
			run: func(i *invocation) error { return i.confirmSent(i.SetDisplayName(i.arguments[0]), "Renamed.") },
		},
		action{
			use: "dismiss NOTICE", short: "Dismiss a notice", example: "profile dismiss \"$NOTICE_ID\"",
			run: func(i *invocation) error { return i.confirmChange(i.DismissNotice(i.arguments[0]), "Dismissed.") },
		},
		action{
			use: "confirm", short: "After a restore, use the backup's links and display name again", example: "profile confirm", addFlags: addWaitFlag,
			run: func(i *invocation) error { return i.confirmSent(i.ConfirmRestore(), "Confirmed.") },
		},
		action{
			use: "data normal|low|saver", short: "Choose between speed and data use: low is 18 MB an hour, and saver 7 MB a day", example: "profile data low",
			run: func(i *invocation) error {
				usage := client.DataUsage(strings.ToLower(strings.TrimSpace(i.arguments[0])))
				return i.confirmChange(i.SetDataUsage(usage), "Saved. The entry server can tell which setting you use.")
			},
		},
		action{use: "boost DURATION", short: "Make the running client send and read faster for a fixed time", example: "profile boost 1m", run: boostClient},
		action{
			use: "backup FILE", short: "Write an encrypted backup (passphrase: prompt or " + backupPassphraseVariable + ")", example: "profile backup hush.backup",
			readInput: func(*cobra.Command, []string) (string, error) {
				return cli.ReadPassphrase(backupPassphraseVariable, "Choose a passphrase for the backup", true)
			},
			run: writeBackup,
		},
	)
	restore := &cobra.Command{
		Use: "restore FILE", Short: "Create a profile from a backup", Example: "  hush profile restore hush.backup",
		Args: cobra.ExactArgs(1), RunE: restoreBackup,
	}
	cli.AddJSONFlag(restore)
	command.AddCommand(restore, newPassphraseCommand())
	return command
}

func showProfile(i *invocation) error {
	notices, err := i.ListNotices()
	if err != nil {
		return err
	}
	view := struct {
		client.Profile
		Status  client.Status   `json:"status"`
		Notices []client.Notice `json:"notices,omitempty"`
	}{i.GetProfile(), i.GetStatus(), notices}
	return cli.Print(i.command, view, func(output io.Writer) {
		fmt.Fprintf(output, "Name\t%s\nMember\t%s\nConnection\t%s\nUnsent\t%d\n", safetext.Escape(view.Name), view.Member, formatConnection(view.Status), view.Status.OutboxSize)
		if view.Status.DataUsage != client.DataNormal {
			fmt.Fprintf(output, "Data use\t%s\n", view.Status.DataUsage)
		}
		if view.Status.IsCatchingUp {
			fmt.Fprintf(output, "Catching up\t%s\n", formatProgress(view.Status))
		}
		if view.Status.IsSuspended {
			fmt.Fprintln(output, "A moderator has suspended this account.", i.formatSuspension())
		}
		i.writeNotices(output, notices)
	})
}

// writeNotices also repeats the hint of an unconfirmed restore.
func (i *invocation) writeNotices(output io.Writer, notices []client.Notice) {
	i.hasWrittenNotices = true
	writeNotices(output, i.caller.Zone, notices)
	if profile := i.GetProfile(); profile.IsMoved {
		fmt.Fprintln(output, confirmMoveHint)
	} else if !profile.RestoredFrom.IsZero() {
		fmt.Fprintln(output, confirmHint)
	}
}

func writeNotices(output io.Writer, zone cli.Zone, notices []client.Notice) {
	for _, notice := range notices {
		text := noticeTexts[notice.Kind]
		if notice.Kind == client.NoticeWarning {
			text += " " + formatSanction(notice.Warning)
		}
		fmt.Fprintf(output, "Notice, %s: %s ('hush profile dismiss %s')\n", zone.FormatTime(notice.Time), text, notice.ID)
	}
}

func boostClient(i *invocation) error {
	if i.goOnline != nil {
		return errors.New("this profile has no running client: start 'hush run' or 'hush ui' first")
	}
	duration, err := parseDuration(i.arguments[0])
	if err == nil {
		if granted := i.Boost(duration); granted < duration {
			i.command.PrintErrf("The daily budget ends this boost after about %v.\n", granted.Round(time.Second))
		}
	}
	return i.confirmChange(err, "Boosted. The entry server can tell that you probably have much to send or read now, but not with whom.")
}

func parseDuration(text string) (time.Duration, error) {
	duration, err := cli.ParseDuration(text)
	if !strings.EqualFold(strings.TrimSpace(text), "off") && (err != nil || duration < 0) {
		return 0, fmt.Errorf("%q is not a duration: expected a value such as 90s, 15m, 24h, 3d or off", text)
	}
	return duration, nil
}

func writeBackup(i *invocation) error {
	return i.streamOutput(outputFile{Kind: outputBackup, Member: i.GetProfile().Member}, func(output io.Writer) error {
		return i.WriteBackup(output, i.caller.Input)
	})
}

func restoreBackup(command *cobra.Command, arguments []string) error {
	backup, err := os.Open(arguments[0])
	if err != nil {
		return err
	}
	defer backup.Close()
	passphrase, err := cli.ReadPassphrase(backupPassphraseVariable, "Passphrase of the backup", false)
	if err != nil {
		return err
	}
	return createProfile(command, func(options client.Options) (*client.Client, error) {
		member, err := client.Restore(options, backup, passphrase)
		if errors.Is(err, client.ErrExists) {
			err = fmt.Errorf("%w\npass --home with another directory", err)
		}
		return member, err
	})
}
