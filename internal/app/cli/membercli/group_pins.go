package membercli

import (
	"fmt"
	"io"

	"github.com/spf13/pflag"

	"hushmarket.example/hush/client"
	"hushmarket.example/hush/internal/app/cli"
	"hushmarket.example/hush/internal/base/textfold"
)

var pinStateTexts = map[client.PinState]string{
	client.PinWaiting:     "arrives once its author has been online",
	client.PinUnavailable: "is deleted, or its author has left or is blocked",
}

func newDescribeAction() action {
	return action{
		use: "describe GROUP TEXT", short: "Set the description that every member gets; an empty TEXT removes it",
		example: "group describe \"Building 4\" \"We meet on Mondays at 7.\"", addFlags: addWaitFlag,
		run: withConversation(func(i *invocation, group client.Conversation) error {
			describe := func() error { return i.SetGroupDescription(group.ID, i.arguments[1]) }
			return i.confirmGroupChange(describe, group, client.ChangeSetDescription, "", "Saved.")
		}),
	}
}

func newPinAction() action {
	return action{
		use: "pin GROUP ID", short: "Pin a post, which new members then get too", example: "group pin \"Building 4\" \"$MESSAGE_ID\" --wait",
		addFlags: func(flags *pflag.FlagSet) {
			addWaitFlag(flags)
			addUndoFlag(flags)
		},
		run: withConversation(pinPost),
	}
}

func newPinsAction() action {
	return action{
		use: "pins GROUP", short: "Show a group's description and pinned posts", example: "group pins \"Building 4\"",
		addFlags: addOfflineFlag, run: withSyncedConversation(listPins),
	}
}

func pinPost(i *invocation, group client.Conversation) error {
	id := textfold.FoldIdentifier(i.arguments[1])
	if i.getBool("undo") {
		return i.confirmGroupChange(func() error { return i.UnpinMessage(group.ID, id) }, group, client.ChangePin, id, "Unpinned.")
	}
	var post client.Message
	if err := i.retryAfterSync(func() (err error) {
		if post, err = i.GetMessage(id); err == nil && post.ConversationID != group.ID {
			return fmt.Errorf("message %.40q %w in this group", id, client.ErrNotFound)
		}
		return err
	}); err != nil {
		return err
	}
	return i.confirmGroupChange(func() error { return i.PinMessage(post.ID) }, group, client.ChangePin, post.ID, "Pinned.")
}

func listPins(i *invocation, group client.Conversation) error {
	pins, err := i.GetGroupPins(group.ID)
	if err != nil {
		return err
	}
	return cli.Print(i.command, pins, func(output io.Writer) {
		if pins.Description != nil {
			i.writePin(output, "Description", *pins.Description)
		}
		for _, pin := range pins.Posts {
			i.writePin(output, "Post "+pin.MessageID, pin)
		}
		if pins.Description == nil && len(pins.Posts) == 0 {
			fmt.Fprintln(output, "The group has no description and no pinned post.")
		}
	})
}

// writePin indents the text, so that it cannot imitate a heading.
func (i *invocation) writePin(output io.Writer, title string, pin client.Pin) {
	if pin.Message == nil {
		fmt.Fprintf(output, "%s by %s %s\n", title, pin.Author, pinStateTexts[pin.State])
		return
	}
	author := client.Participant{Member: pin.Author, Name: pin.Message.SenderName, IsSelf: pin.Message.Direction == client.Outgoing}
	fmt.Fprintf(output, "%s by %s", title, formatParticipant(author))
	if !author.IsSelf {
		fmt.Fprintf(output, ", reportable as %s", pin.Message.ID)
	}
	if pin.IsUnshared {
		fmt.Fprint(output, "; new members do not get it, because its author has left")
	}
	fmt.Fprintln(output)
	fmt.Fprint(output, i.formatMessageBody(*pin.Message))
	if pin.Message.Attachment != nil && pin.Message.ID != pin.MessageID {
		fmt.Fprintf(output, "  save it with 'hush message save %s PATH'\n", pin.Message.ID)
	}
	fmt.Fprintf(output, "  written %s\n", i.caller.Zone.FormatTime(pin.Message.Time))
}
