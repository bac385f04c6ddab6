package membercli

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/mdp/qrterminal/v3"
	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"hushmarket.example/hush/client"
	"hushmarket.example/hush/internal/app/cli"
	"hushmarket.example/hush/internal/base/textfold"
)

func newContactCommand() *cobra.Command {
	return newParentCommand("contact", "Exchange links, answer requests, verify and block members",
		action{
			use: "link", short: "Print a link with which others can ask to be your contact", example: "contact link --single-use --qr", addFlags: addLinkFlags,
			run: func(i *invocation) error { return createLink(i, client.Conversation{}) },
		},
		action{use: "links", short: "List your contact links and group links", example: "contact links", run: listLinks},
		action{
			use: "revoke ID", short: "Revoke a link; existing contacts stay", example: "contact revoke \"$LINK_ID\"",
			addFlags: addWaitFlag, run: revokeLink,
		},
		action{
			use: "add LINK", short: "Send a contact request, or ask again with a new link", example: "contact add \"$LINK\" --name steward --wait", addFlags: addRequestFlags,
			run: withRecoveredName(func(i *invocation) error { return sendRequest(i, i.AddContact) }),
		},
		action{
			use: "ask GROUP MEMBER", short: "Ask a member of one of your groups to be your contact", example: "contact ask \"Building 4\" \"$FINGERPRINT\" --note \"About the lease\" --wait",
			addFlags: func(flags *pflag.FlagSet) {
				addNoteFlag(flags)
				addWaitFlag(flags)
			},
			run: withRecoveredName(withGroupMember(func(i *invocation, group client.Conversation, member string) error {
				_, err := i.RequestGroupContact(group.ID, member, i.getString("note"))
				return i.confirmSent(err, "Requested. The chat appears once they accept; until then 'hush contact links' lists the request.")
			})),
		},
		action{
			use: "requests", short: "List unanswered contact requests", example: "contact requests", addFlags: addOfflineFlag,
			run: func(i *invocation) error { return listRequests(i, client.Conversation{}) },
		},
		action{
			use: "accept ID", short: "Accept a contact request", example: "contact accept \"$REQUEST_ID\" --name tenant --wait", addFlags: addLocalNameFlags,
			run: withRecoveredName(func(i *invocation) error {
				conversation, err := i.AcceptRequest(i.arguments[0], i.getString("name"))
				return confirmAcceptance(i, conversation, err)
			}),
		},
		newDeclineAction("contact"),
		action{
			use: "declined", short: "List the declined and blocked requests that you can still report", example: "contact declined",
			run: func(i *invocation) error { return i.printMessages(i.ListDismissedRequests()) },
		},
		action{
			use: "safety-number NAME", short: "Show the number to compare with a contact", example: "contact safety-number steward",
			run: withConversation(func(i *invocation, contact client.Conversation) error {
				number, err := i.GetSafetyNumber(contact.ID)
				if err != nil {
					return err
				}
				return i.printLine(map[string]any{"safety_number": number, "is_verified": contact.IsVerified},
					"%s\nCompare it in person. If both of you see the same number, run 'hush contact verify'.", number)
			}),
		},
		action{
			use: "verify NAME", short: "Record that your safety numbers match", example: "contact verify steward", addFlags: addUndoFlag,
			run: withConversation(func(i *invocation, contact client.Conversation) error {
				return i.confirmChange(i.SetVerified(contact.ID, !i.getBool("undo")), "Saved.")
			}),
		},
		action{
			use: "block NAME|FINGERPRINT", short: "Ignore a member everywhere; they are not told", example: "contact block steward\ncontact block steward --undo", addFlags: addUndoFlag,
			run: blockMember,
		},
		action{
			use: "blocked", short: "List blocked members", example: "contact blocked",
			run: func(i *invocation) error {
				members, err := i.ListBlocked()
				if err != nil {
					return err
				}
				return cli.PrintTable(i.command, members, "MEMBER", func(member string) []any { return []any{member} })
			},
		},
	)
}

func newDeclineAction(parentName string) action {
	return action{
		use: "decline ID", short: "Decline a request, which stays reportable; the requester is not told", example: parentName + " decline \"$REQUEST_ID\"",
		addFlags: addWaitFlag, run: declineRequest,
	}
}

// declineRequest goes online for a request to a group, because the other admins of a shared link are told.
func declineRequest(i *invocation) error {
	if err := i.DeclineRequest(i.arguments[0]); err != nil {
		return err
	}
	if request, err := i.GetMessage(i.arguments[0]); err == nil {
		if conversation, err := i.FindConversation(request.ConversationID); err == nil && conversation.IsGroup {
			return i.confirmSent(nil, "Declined.")
		}
	}
	return i.confirmChange(nil, "Declined.")
}

// resolveMember returns the fingerprint of the named contact, or else its argument.
func (i *invocation) resolveMember(nameOrFingerprint string) (string, error) {
	if err := i.waitForNicknames(nameOrFingerprint); err != nil {
		return "", err
	}
	// Only the local name and the ID count: a contact could choose another member's fingerprint as a display name.
	contact, err := i.FindConversation(nameOrFingerprint)
	typed := strings.TrimSpace(nameOrFingerprint)
	if err == nil && !contact.IsGroup && (contact.Name != "" && textfold.IsSameName(contact.Name, typed) || strings.EqualFold(contact.ID, typed)) {
		return contact.Member, nil
	}
	return nameOrFingerprint, nil
}

// withGroupMember resolves an action's first argument to a group, and its second to a member.
func withGroupMember(run func(i *invocation, group client.Conversation, member string) error) func(*invocation) error {
	return withConversation(func(i *invocation, group client.Conversation) error {
		member, err := i.resolveMember(i.arguments[1])
		if err != nil {
			return err
		}
		if err = run(i, group, member); errors.Is(err, client.ErrNotFound) {
			err = errors.Join(err, i.explainDisplayName(group, member))
		}
		return err
	})
}

// explainDisplayName returns an error if typed is a display name in group, which does not identify a member.
func (i *invocation) explainDisplayName(group client.Conversation, typed string) error {
	members, _ := i.ListGroupMembers(group.ID) // Only an active group has a roster.
	var fingerprints []string
	for _, member := range members {
		if member.DisplayName != "" && textfold.IsSameName(member.DisplayName, typed) {
			fingerprints = append(fingerprints, member.Member)
		}
	}
	if len(fingerprints) == 0 {
		return nil
	}
	return fmt.Errorf("anyone can choose a display name, so give a fingerprint; that name is used by %s", strings.Join(fingerprints, ", "))
}

func addLinkFlags(flags *pflag.FlagSet) {
	flags.Bool("single-use", false, "revoke the link at its first request")
	flags.String("label", "", "a description that only you see")
	flags.Bool("qr", false, "also print a QR code")
}

func addLocalNameFlags(flags *pflag.FlagSet) {
	flags.String("name", "", "the local name for this conversation, which only you see")
	addWaitFlag(flags)
}

func addNoteFlag(flags *pflag.FlagSet) { flags.String("note", "", "a note to send with the request") }

func addRequestFlags(flags *pflag.FlagSet) {
	addNoteFlag(flags)
	addLocalNameFlags(flags)
}

// createLink prints a link to group, or a contact link if group is the zero value.
func createLink(i *invocation, group client.Conversation) error {
	options := client.LinkOptions{GroupID: group.ID, Label: i.getString("label"), IsSingleUse: i.getBool("single-use")}
	if group.ID != "" {
		options.IsShared = i.getBool("shared")
		options.AdmissionLimit, _ = i.command.Flags().GetInt("admit") // addGroupLinkFlags defines it.
	}
	link, err := i.CreateLink(options)
	if err == nil && group.ID != "" {
		link.Code, err = i.convertToJoinLink(link)
	}
	if err == nil && link.IsShared {
		err = i.awaitSharedLink(link)
	}
	if err != nil {
		return err
	}
	return cli.Print(i.command, link, func(output io.Writer) {
		if i.getBool("qr") {
			content := link.Code
			if !strings.Contains(content, "#") { // Upper case selects the denser alphanumeric mode, which has no "#".
				content = strings.ToUpper(content)
			}
			qrterminal.GenerateHalfBlock(content, qrterminal.L, output)
		}
		fmt.Fprintln(output, link.Code)
	})
}

func listLinks(i *invocation) error {
	links, err := i.ListLinks()
	if err != nil {
		return err
	}
	return cli.PrintTable(i.command, links, "ID\tCREATED\tFOR GROUP\tSINGLE USE\tREQUESTS\tPAUSED\tLABEL", func(link client.Link) []any {
		if link.Member != "" {
			link.Label = "request to " + link.Member
		}
		if link.IsShared && link.AdmissionLimit == 0 {
			link.Label = "(shared) " + link.Label
		} else if link.IsShared {
			link.Label = fmt.Sprintf("(shared; admitted %d of %d) %s", link.AdmittedCount, link.AdmissionLimit, link.Label)
		}
		return []any{link.ID, i.caller.Zone.FormatTime(link.CreatedAt), link.GroupID != "", link.IsSingleUse, link.RequestCount, link.IsPaused, link.Label}
	})
}

func sendRequest(i *invocation, send func(link, localName, note string) (client.Conversation, error)) error {
	conversation, err := send(i.arguments[0], i.getString("name"), i.getString("note"))
	return confirmConversation(i, conversation, err, "Requested")
}

func confirmConversation(i *invocation, conversation client.Conversation, err error, verb string) error {
	if err == nil {
		err = i.sendQueued(i.Flush)
	}
	if err != nil {
		return err
	}
	return i.printLine(conversation, "%s: %s", verb, formatConversationName(conversation))
}

// listRequests prints the requests to join group, or the contact requests if group is the zero value.
func listRequests(i *invocation, group client.Conversation) error {
	if err := i.syncUnlessOffline(); err != nil {
		return err
	}
	requests, err := i.ListRequests()
	if err != nil {
		return err
	}
	requests = slices.DeleteFunc(requests, func(request client.Request) bool {
		return request.IsGroup != (group.ID != "") || request.IsGroup && request.ConversationID != group.ID
	})
	if !i.getBool("json") { // Each earlier request gets a row, with the ID that reports it.
		var rows []client.Request
		for _, request := range requests {
			for _, earlier := range request.Earlier {
				rows = append(rows, client.Request{
					ID: earlier.ID, Member: earlier.Sender, Name: earlier.SenderName, Note: earlier.Text, IsDeleted: earlier.IsDeleted,
				})
			}
			rows = append(rows, request)
		}
		requests = rows
	}
	return cli.PrintTable(i.command, requests, "ID\tMEMBER\tNAME\tNOTE", func(request client.Request) []any {
		if request.WasRemoved {
			request.Member += " (removed before)"
		}
		if request.IsDeleted {
			request.Note = "(deleted for everyone)"
		}
		return []any{request.ID, request.Member, request.Name, request.Note}
	})
}
