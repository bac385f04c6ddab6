package membercli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"hushmarket.example/hush/client"
	"hushmarket.example/hush/internal/app/cli"
	"hushmarket.example/hush/internal/app/safetext"
)

func newChatCommand() *cobra.Command {
	return newParentCommand("chat", "List and configure your conversations",
		action{use: "list", short: "List your contacts and groups, with unread counts", example: "chat list", addFlags: addOfflineFlag, run: listConversations},
		action{
			use: "rename NAME NEW_NAME", short: "Set the local name, which only you see", example: "chat rename steward treasurer",
			run: withConversation(func(i *invocation, conversation client.Conversation) error {
				return i.confirmChange(i.SetLocalName(conversation.ID, i.arguments[1]), "Renamed.")
			}),
		},
		action{
			use: "pin NAME", short: "List a conversation first, and catch up on it first", example: "chat pin steward", addFlags: addUndoFlag,
			run: withConversation(func(i *invocation, conversation client.Conversation) error {
				return i.confirmChange(i.SetPinned(conversation.ID, !i.getBool("undo")), "Saved.")
			}),
		},
		action{
			use: "mute NAME", short: "Turn off a conversation's notifications, except for mentions", example: "chat mute \"Building 4\"", addFlags: addUndoFlag,
			run: withConversation(func(i *invocation, conversation client.Conversation) error {
				return i.confirmChange(i.SetMuted(conversation.ID, !i.getBool("undo")), "Saved.")
			}),
		},
		action{
			use: "timer NAME DURATION", short: "Propose or agree to disappearing messages, or set them as a group's admin", example: "chat timer steward 24h\nchat timer steward off", addFlags: addWaitFlag,
			run: withConversation(func(i *invocation, conversation client.Conversation) error {
				timer, err := parseDuration(i.arguments[1])
				if err != nil {
					return err
				}
				if conversation.IsGroup {
					return i.confirmGroupChange(func() error { return i.SetGroupTimer(conversation.ID, timer) }, conversation, client.ChangeSetTimer, "", "Saved.")
				}
				return i.confirmSent(i.SetTimer(conversation.ID, timer), "Saved. Messages disappear only while both of you have set the same timer.")
			}),
		},
		action{
			use: "names NAME", short: "List received names and request notes, with the IDs that report them", example: "chat names steward",
			run: withConversation(func(i *invocation, conversation client.Conversation) error {
				return i.printMessages(i.ListNames(conversation.ID))
			}),
		},
		action{
			use: "delete NAME", short: "Erase a conversation and its evidence; a contact's next message arrives as a request", example: "chat delete steward",
			addFlags: addWaitFlag,
			run: withConversation(func(i *invocation, conversation client.Conversation) error {
				if conversation.IsGroup && conversation.State == client.ConversationPending {
					return confirmWithdrawal(i, i.DeleteConversation(conversation.ID), "Deleted.")
				}
				return i.confirmDeletion(i.DeleteConversation(conversation.ID), "Deleted.")
			}),
		},
	)
}

// withConversation resolves an action's first argument, a name or an ID.
func withConversation(run func(*invocation, client.Conversation) error) func(*invocation) error {
	return func(i *invocation) error {
		if err := i.waitForNicknames(i.arguments[0]); err != nil {
			return err
		}
		conversation, err := i.FindConversation(i.arguments[0])
		if err != nil {
			return fmt.Errorf("%w\n'hush chat list' shows your conversations", err)
		}
		return run(i, conversation)
	}
}

// waitForNicknames precedes the resolution of name. A restored profile's nicknames may have moved to other
// members since the backup, so it first reads its log, unless name is an ID or a fingerprint, or --offline is set.
// Only the log reveals copied files, so any other profile makes a brief attempt to read it first.
func (i *invocation) waitForNicknames(name string) error {
	if i.command.Flag("offline") != nil && i.getBool("offline") {
		return nil
	}
	name = strings.TrimSpace(name)
	if found, err := i.FindConversation(name); err == nil && strings.EqualFold(found.ID, name) || fingerprintPattern.MatchString(name) && !strings.EqualFold(found.Name, name) {
		return nil
	}
	switch {
	case i.GetProfile().IsRecovering || i.command.Flag("offline") != nil: // A command with that flag has tried to sync.
	case i.command.Name() == "send":
		i.detectCopiedFiles()
	default:
		if err := i.syncNicknames(); err != nil {
			return err
		}
	}
	if !i.GetProfile().IsRecovering {
		return nil
	}
	err := i.Sync(i.connectClient())
	if errors.Is(err, context.DeadlineExceeded) || errors.Is(err, client.ErrSuspended) {
		return errors.New("nothing was done: this restored profile has not yet recovered its nicknames\ntry again when it is online, or pass the ID or the fingerprint from 'hush chat list --offline'")
	}
	return err
}

// withSyncedConversation is withConversation after a sync.
func withSyncedConversation(run func(*invocation, client.Conversation) error) func(*invocation) error {
	return func(i *invocation) error {
		if err := i.syncUnlessOffline(); err != nil {
			return err
		}
		return withConversation(run)(i)
	}
}

func formatConversationName(conversation client.Conversation) string {
	return safetext.Escape(cmp.Or(conversation.Name, conversation.DisplayName, conversation.ID))
}

func listConversations(i *invocation) error {
	if err := i.syncUnlessOffline(); err != nil {
		return err
	}
	conversations, err := i.ListConversations()
	if err != nil {
		return err
	}
	return cli.PrintTable(i.command, conversations, "NAME\tUNREAD\tSTATE\tTIMER\tWITH\tID", func(conversation client.Conversation) []any {
		participants := conversation.Member
		if conversation.IsGroup && conversation.MemberCount == 0 { // Only a current member has the roster.
			participants = "group"
		} else if conversation.IsGroup {
			participants = fmt.Sprintf("group of %d", conversation.MemberCount)
		}
		return []any{formatConversationName(conversation), conversation.UnreadCount, formatState(conversation), formatTimer(conversation), participants, conversation.ID}
	})
}

func formatState(conversation client.Conversation) string {
	state := string(conversation.State)
	if conversation.IsMuted {
		state += ", muted"
	}
	if conversation.UnreadMentionCount > 0 {
		state += ", mentions you"
	}
	if conversation.FailedCount > 0 {
		state += fmt.Sprintf(", %d failed", conversation.FailedCount)
	}
	if conversation.HeldCount > 0 {
		state += fmt.Sprintf(", %d held", conversation.HeldCount)
	}
	return state
}

func formatTimer(conversation client.Conversation) string {
	formatSeconds := func(seconds uint32) string {
		if seconds == 0 {
			return "off"
		}
		return (time.Duration(seconds) * time.Second).String()
	}
	if conversation.IsGroup {
		return formatSeconds(conversation.TimerSeconds)
	}
	own, peer := formatSeconds(conversation.OwnTimerSeconds), formatSeconds(conversation.PeerTimerSeconds)
	if own == peer {
		return own
	}
	return fmt.Sprintf("off (you: %s, they: %s)", own, peer)
}
