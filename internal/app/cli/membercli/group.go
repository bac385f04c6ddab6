package membercli

import (
	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"hushmarket.example/hush/client"
	"hushmarket.example/hush/internal/app/cli"
)

func newGroupCommand() *cobra.Command {
	addToggleFlags := func(flags *pflag.FlagSet) {
		addWaitFlag(flags)
		addUndoFlag(flags)
	}
	return newParentCommand("group", "Create, join and administer groups; post with 'hush send'",
		action{
			use: "create NAME", short: "Create a group, with you as its admin", example: "group create \"Building 4\"",
			run: func(i *invocation) error {
				group, err := i.CreateGroup(i.arguments[0])
				if err != nil {
					return err
				}
				return i.printLine(group, "Created %s. Invite members with 'hush group link'.", formatConversationName(group))
			},
		},
		action{
			use: "link GROUP", short: "Print a link with which others can ask to join",
			example:  "group link \"Building 4\" --qr\ngroup link \"Building 4\" --invite \"$CODE\" --app https://app.example.org",
			addFlags: addGroupLinkFlags, run: withConversation(createGroupLink),
		},
		action{
			use: "join LINK", short: "Ask to join a group", example: "group join \"$LINK\" --name building --wait", addFlags: addRequestFlags,
			run: withRecoveredName(func(i *invocation) error { return sendRequest(i, i.joinGroup) }),
		},
		action{
			use: "withdraw GROUP", short: "Withdraw your request to join, and delete the chat unless it has earlier posts",
			example:  "group withdraw building --wait",
			addFlags: addWaitFlag,
			run: withConversation(func(i *invocation, group client.Conversation) error {
				return confirmWithdrawal(i, i.WithdrawGroupRequest(group.ID), "Withdrawn.")
			}),
		},
		action{
			use: "confirm GROUP", short: "Post after over 30 days away, although a member who was removed meanwhile may read it",
			example: "group confirm \"Building 4\" --wait", addFlags: addWaitFlag,
			run: withConversation(func(i *invocation, group client.Conversation) error {
				if err := i.ConfirmGroupVersion(group.ID); err != nil {
					return err
				}
				return i.confirmChange(i.sendQueued(i.Flush), "Confirmed.")
			}),
		},
		action{
			use: "requests GROUP", short: "List unanswered requests to join", example: "group requests \"Building 4\"",
			addFlags: addOfflineFlag, run: withConversation(listRequests),
		},
		action{
			use: "accept ID", short: "Add a requester to the group", example: "group accept \"$REQUEST_ID\" --wait", addFlags: addWaitFlag,
			run: acceptGroupRequest,
		},
		action{
			use: "accept-all GROUP", short: "Accept all requests that have arrived, except those of removed members", example: "group accept-all \"Building 4\" --wait",
			addFlags: addWaitFlag, run: withConversation(acceptAllGroupRequests),
		},
		action{
			use: "log GROUP", short: "List a group's joins, removals, renames and failed changes", example: "group log \"Building 4\"",
			addFlags: addOfflineFlag, run: withSyncedConversation(listGroupEvents),
		},
		newDeclineAction("group"), newDescribeAction(), newPinAction(), newPinsAction(), pollAction, voteAction,
		action{use: "members GROUP", short: "List a group's members", example: "group members \"Building 4\"", addFlags: addOfflineFlag, run: withSyncedConversation(listGroupMembers)},
		action{
			use: "remove GROUP MEMBER", short: "Remove a member and change the group's key", example: "group remove \"Building 4\" \"$FINGERPRINT\" --wait", addFlags: addWaitFlag,
			run: withGroupMember(func(i *invocation, group client.Conversation, member string) error {
				return i.confirmGroupChange(func() error { return i.RemoveGroupMember(group.ID, member) }, group, client.ChangeRemove, member, "Removed.")
			}),
		},
		action{
			use: "admin GROUP MEMBER", short: "Make a member an admin", example: "group admin \"Building 4\" \"$FINGERPRINT\"", addFlags: addToggleFlags,
			run: withGroupMember(func(i *invocation, group client.Conversation, member string) error {
				return i.confirmGroupChange(func() error { return i.SetGroupAdmin(group.ID, member, !i.getBool("undo")) }, group, client.ChangeSetAdmin, member, "Saved.")
			}),
		},
		action{
			use: "announce-only GROUP", short: "Let only admins post", example: "group announce-only \"Building 4\"", addFlags: addToggleFlags,
			run: withConversation(func(i *invocation, group client.Conversation) error {
				return i.confirmGroupChange(func() error { return i.SetAnnouncementOnly(group.ID, !i.getBool("undo")) }, group, client.ChangeSetAnnouncementOnly, "", "Saved.")
			}),
		},
		action{
			use: "rename GROUP NAME", short: "Change the name that all members see", example: "group rename \"Building 4\" \"Buildings 4 and 5\"", addFlags: addWaitFlag,
			run: withConversation(func(i *invocation, group client.Conversation) error {
				return i.confirmGroupChange(func() error { return i.RenameGroup(group.ID, i.arguments[1]) }, group, client.ChangeRename, "", "Renamed.")
			}),
		},
		action{
			use: "leave GROUP", short: "Leave a group; its history stays", example: "group leave \"Building 4\" --wait", addFlags: addWaitFlag,
			run: withConversation(func(i *invocation, group client.Conversation) error {
				return i.confirmGroupChange(func() error { return i.LeaveGroup(group.ID) }, group, client.ChangeLeave, "", "Left.")
			}),
		},
	)
}

// confirmWithdrawal takes the error of the call that has queued a withdrawal.
func confirmWithdrawal(i *invocation, err error, message string) error {
	if err != nil {
		return err
	}
	return i.confirmChange(i.sendQueued(i.Flush), message)
}

func listGroupMembers(i *invocation, group client.Conversation) error {
	members, err := i.ListGroupMembers(group.ID)
	if err != nil {
		return err
	}
	return cli.PrintTable(i.command, members, "MEMBER\tADMIN\tNAME", func(member client.GroupMember) []any {
		if member.IsUnauthenticated {
			member.Member += " (unconfirmed)"
		}
		return []any{member.Member, member.IsAdmin, member.DisplayName}
	})
}
