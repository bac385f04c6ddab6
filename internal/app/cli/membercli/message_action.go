package membercli

import (
	"fmt"
	"strings"
	"time"

	"github.com/spf13/pflag"

	"hushmarket.example/hush/client"
	"hushmarket.example/hush/internal/app/safetext"
)

// This file has the commands that modify a message, and prints their effects.

var editAction = action{
	use: "edit ID TEXT", short: "Replace the text of your message; its earlier versions stay visible",
	example: "message edit \"$MESSAGE_ID\" \"Meeting at 8\" --wait", addFlags: addWaitFlag, readInput: readTextArgument,
	run: func(i *invocation) error {
		return i.deliverAction(func() (client.Message, error) { return i.EditMessage(i.arguments[0], i.caller.Input) })
	},
}

var deleteAction = action{
	use: "delete ID", short: "Erase a message and its evidence from this profile, or hide it for everyone",
	example: "message delete \"$MESSAGE_ID\"\nmessage delete \"$MESSAGE_ID\" --everyone --wait",
	addFlags: func(flags *pflag.FlagSet) {
		addWaitFlag(flags)
		flags.Bool("everyone", false, "hide your message, or any post if you are an admin, for all; they can still report it for 30 days")
	},
	run: func(i *invocation) error {
		if i.getBool("everyone") {
			return i.deliverAction(func() (client.Message, error) { return i.DeleteForEveryone(i.arguments[0]) })
		}
		return i.confirmDeletion(i.DeleteMessage(i.arguments[0]), "Deleted from this profile. Others keep their copies.")
	},
}

var versionsAction = action{
	use: "versions ID", short: "Show each version of an edited or deleted message", example: "message versions \"$MESSAGE_ID\"",
	run: func(i *invocation) error { return i.printMessages(i.ListMessageVersions(i.arguments[0])) },
}

// deliverAction is deliverMessage for the result of enqueue.
func (i *invocation) deliverAction(enqueue func() (client.Message, error)) error {
	if err := i.checkReinstatement(); err != nil {
		return err
	}
	var message client.Message
	err := i.retryAfterSync(func() (err error) {
		message, err = enqueue()
		return err
	})
	return i.deliverMessage(message, err)
}

// selectVersion returns the ID that "hush report" reports. Without a choice, an edit could replace what the member has read.
func (i *invocation) selectVersion(messageID string) (string, error) {
	versions, err := i.ListMessageVersions(messageID)
	number, _ := i.command.Flags().GetInt("version")
	_, reportErr := i.GetReport(messageID)
	switch isChosen := i.command.Flags().Changed("version"); {
	case !isChosen && len(versions) == 1 && (reportErr != nil || !i.command.Flags().Changed("proof")):
		return versions[0].ID, nil // Of a deleted message, that can be an edit.
	case !isChosen && len(versions) <= 1: // A report outlives its message, so the caller handles an unknown ID.
		return messageID, nil
	case err != nil:
		return "", err
	case number < 1 || number > len(versions):
		return "", fmt.Errorf("the message has %d versions, which 'hush message versions %s' lists: choose one with --version 1 to %[1]d",
			len(versions), messageID)
	}
	if number > 1 && versions[0].Attachment != nil {
		i.command.PrintErrf("The report of an edit has only the caption. To report the file too: hush report %s --version 1\n", messageID)
	}
	return versions[number-1].ID, nil
}

// formatMessageBody returns the indented lines below the heading of message. Each line that the client adds has a smaller
// indent, so no text can imitate one.
func (i *invocation) formatMessageBody(message client.Message) string {
	var body strings.Builder
	addNote := func(format string, arguments ...any) { fmt.Fprintf(&body, "  "+format+"\n", arguments...) }
	switch {
	case message.RemovedBy.Member != "":
		addNote("removed by the admin %s", message.RemovedBy.Member)
	case message.IsDeleted:
		addNote("deleted for everyone")
	case message.Attachment == nil || message.Text != "":
		fmt.Fprintf(&body, "%s%s\n", textIndent, safetext.RenderLines(message.Text, textIndent))
	}
	if file := message.Attachment; file != nil {
		addNote("%s of %d bytes, %s: %s", file.Kind, file.Size, file.State, safetext.Escape(file.Name))
		if file.Problem == client.ProblemDownloadBudget {
			addNote("over the limit of automatic downloads; 'hush message save' downloads it")
		}
	}
	if message.MentionsMe {
		addNote("mentions you")
	}
	if message.HasUnreadEdit {
		addNote("edited %s, since you read it", i.caller.Zone.FormatTime(message.EditedAt))
	} else if message.EditID != "" {
		addNote("edited %s", i.caller.Zone.FormatTime(message.EditedAt))
	}
	if !message.ExpiresAt.IsZero() {
		addNote("disappears at %s", i.caller.Zone.FormatTime(message.ExpiresAt))
	} else if message.TimerSeconds != 0 {
		addNote("disappears %v after it is read", time.Duration(message.TimerSeconds)*time.Second)
	}
	for _, note := range listResponseNotes(message) {
		addNote("%s", note)
	}
	if unsent := message.UnsentAction; unsent != nil {
		addNote("your %s %s is %s", unsent.Kind, unsent.ID, unsent.State)
	}
	return body.String()
}
