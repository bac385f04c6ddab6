package membercli

import (
	"errors"
	"fmt"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"hushmarket.example/hush/client"
	"hushmarket.example/hush/internal/protocol/joinlink"
)

func addGroupLinkFlags(flags *pflag.FlagSet) {
	addLinkFlags(flags)
	addWaitFlag(flags)
	flags.Bool("shared", false, "let every admin answer the link's requests")
	flags.Int("admit", 0, "add this `number` of requesters without approval; implies --shared")
	flags.String("invite", "", "include this invite `code`, so that a newcomer needs only this link")
	flags.String("app", "", "with --invite, the web app's `address`, which the link then opens")
}

// convertToJoinLink returns the code of a new group link, with the invite of --invite. If that fails, it revokes the link.
func (i *invocation) convertToJoinLink(link client.Link) (code string, err error) {
	switch inviteCode, appURL := i.getString("invite"), i.getString("app"); {
	case inviteCode != "":
		code, err = i.BuildJoinLink(inviteCode, link.Code, appURL)
	case appURL != "":
		err = errors.New("--app needs --invite")
	default:
		code = link.Code
	}
	if err != nil {
		err = errors.Join(err, i.RevokeLink(link.ID))
	}
	return code, err
}

// findLinkedGroup returns the group link of the join link in text, or "" if text has no join link.
func findLinkedGroup(text string) (string, error) {
	link, err := joinlink.Parse(text)
	if errors.Is(err, joinlink.ErrAbsent) {
		return "", nil
	}
	return link.GroupLink, err
}

// requestLinkedGroup sends a new member's request to join. If that fails, the profile stays, and the output says how to repeat it.
func requestLinkedGroup(command *cobra.Command, member *client.Client, groupLink string) {
	call := &invocation{Client: member, command: command}
	err := call.runOneShot(func(i *invocation) error {
		if conversations, _ := i.ListConversations(); len(conversations) == 0 { // The join's request was refused, and this returns why.
			if _, err := i.JoinGroup(groupLink, "", ""); err != nil {
				return err
			}
		}
		return i.sendQueued(i.Flush)
	})
	if err != nil {
		command.PrintErrf("You have a profile, but the request to join the group failed: %v\nRepeat it with 'hush group join LINK'.\n", err)
		return
	}
	fmt.Fprintln(command.ErrOrStderr(), "You have asked to join the group. It opens once an admin accepts.")
}
