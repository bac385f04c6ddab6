package membercli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"sync"
	"unicode/utf8"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"hushmarket.example/hush/client"
	"hushmarket.example/hush/internal/app/cli"
	"hushmarket.example/hush/internal/app/safetext"
	"hushmarket.example/hush/internal/base/textfile"
)

const textIndent = "    "

func newSendCommand() *cobra.Command {
	command := action{
		use:     "send NAME [TEXT]",
		short:   "Send a message or a file to a contact or a group; TEXT - reads standard input",
		example: "send steward \"Meeting at 7\" --wait\nsend steward - < minutes.txt\nsend steward \"The notice\" --file notice.jpg",
		addFlags: func(flags *pflag.FlagSet) {
			addWaitFlag(flags)
			addFileFlags(flags)
			flags.String("reply-to", "", "`ID` of the message that this one answers")
		},
		readInput: readCaptionOrText,
		readFiles: readAttachedFiles,
		run: withConversation(func(i *invocation, conversation client.Conversation) error {
			if conversation.IsGroup && !conversation.CanSend { // An acceptance or a new role may be waiting.
				if err := i.Sync(i.connectClient()); err != nil {
					return err
				}
			} else if err := i.checkReinstatement(); err != nil {
				return err
			}
			return i.sendInput(conversation)
		}),
	}.buildCommand()
	command.Args = cobra.MatchAll(command.Args, validateSendArguments)
	return command
}

// readTextArgument returns the second argument, or standard input if that is "-".
func readTextArgument(command *cobra.Command, arguments []string) (string, error) {
	if arguments[1] != "-" {
		return arguments[1], nil
	}
	return readMessageText(command.InOrStdin())
}

// readMessageText reads UTF-8, or UTF-16 with a byte order mark.
func readMessageText(input io.Reader) (string, error) {
	text, err := textfile.Read(input, client.MaxTextSize)
	if errors.Is(err, textfile.ErrTooLarge) {
		return "", fmt.Errorf("standard input exceeds the limit of %d bytes: split it into several messages", client.MaxTextSize)
	}
	if err == nil && (!utf8.ValidString(text) || strings.ContainsRune(text, 0)) {
		return "", errors.New("standard input is not UTF-8 text; it may be Windows-1252 (ANSI), or UTF-16 without a byte order mark: save it as UTF-8")
	}
	return text, err
}

// checkReinstatement asks the entry whether a suspension that the profile has recorded still holds.
func (i *invocation) checkReinstatement() error {
	if !i.GetStatus().IsSuspended {
		return nil
	}
	return i.Sync(i.connectClient())
}

// waitForMessage is WaitMessage, and tells the member at once if the message is late.
func (i *invocation) waitForMessage(ctx context.Context, messageID string) error {
	events, unsubscribe := i.Subscribe(client.MaxOutboxSize)
	var watching sync.WaitGroup
	watching.Go(func() {
		for event := range events {
			if event.Kind == client.EventMessageState && event.Message.ID == messageID && event.Message.State == client.MessageRetrying {
				i.command.PrintErrln("The message is late, and its state is retrying.")
				return
			}
			if event.Kind == client.EventAttachment && event.Message.ID == messageID && i.explainProblem(event.Message.Attachment) != "" {
				i.command.PrintErrln(i.explainProblem(event.Message.Attachment))
			}
		}
	})
	defer watching.Wait()
	defer unsubscribe()
	_, err := i.WaitMessage(ctx, messageID)
	return err
}

func cancelMessage(i *invocation) error {
	message, err := i.CancelMessage(i.arguments[0])
	if err == nil && !message.State.IsFinal() {
		message, err = i.WaitMessage(i.connectClient(), message.ID)
	}
	if err == nil && message.State == client.MessageDelivered {
		return errors.New("the message was delivered before the cancellation")
	}
	if err == nil && message.State == client.MessageHeld {
		return explainHeld(message)
	}
	return i.confirmChange(err, "Cancelled. Nobody will see the message.")
}

func (i *invocation) deliverMessage(message client.Message, err error) error {
	if err != nil {
		return err
	}
	return i.deliverParts([]string{message.ID})
}

// sentView is one JSON object for any number of parts.
type sentView struct {
	client.Message
	FurtherParts []client.Message `json:"further_parts,omitempty"`
}

// deliverParts waits once for all messageIDs, which are queued, and then prints the state of each.
func (i *invocation) deliverParts(messageIDs []string) error {
	err := i.sendQueued(func(ctx context.Context) error {
		for _, messageID := range messageIDs {
			if err := i.waitForMessage(ctx, messageID); err != nil {
				return err
			}
		}
		return nil
	})
	messages := make([]client.Message, len(messageIDs))
	for index := 0; index < len(messages) && err == nil; index++ {
		messages[index], err = i.GetMessage(messageIDs[index])
	}
	if err != nil {
		return explainQueued(err, strings.Join(messageIDs, ", "))
	}
	// The contact may have withdrawn from the timer, in a record that is still unread.
	if slices.ContainsFunc(messages, func(message client.Message) bool { return !message.ExpiresAt.IsZero() }) {
		i.waitIfOneShot(i.Sync)
	}
	var lines []string
	var failures []error
	for _, message := range messages {
		lines, failures = append(lines, fmt.Sprintf("%s %s", message.State, message.ID)), append(failures, explainFailure(message))
	}
	if err := i.printLine(sentView{messages[0], messages[1:]}, "%s", strings.Join(lines, "\n")); err != nil {
		return err
	}
	if err = errors.Join(failures...); err != nil && i.GetStatus().IsSuspended {
		return client.ErrSuspended
	}
	return err
}

// explainFailure returns nil if message is delivered, or is still being sent.
func explainFailure(message client.Message) error {
	switch {
	case !message.State.IsFinal() || message.State == client.MessageDelivered:
		return nil
	case message.State == client.MessageHeld:
		return explainHeld(message)
	}
	return fmt.Errorf("the message's state is %s, and the recipient will not see it: run 'hush message retry %s'", message.State, message.ID)
}

// explainQueued distinguishes err from a failure to queue the message, after which the member would send it again.
func explainQueued(err error, messageID string) error {
	if errors.Is(err, client.ErrSuspended) || errors.Is(err, client.ErrNotFound) {
		return err
	}
	return fmt.Errorf("%w\nmessage %s is queued or already sent: do not send it again; 'hush run' completes it", err, messageID)
}

func explainHeld(message client.Message) error {
	return fmt.Errorf("the message is held: it is no longer being sent, but the recipient may have it; to send it to the same chat, even if its nickname has changed, run 'hush message retry %s'", message.ID)
}

func newReadCommand() *cobra.Command {
	return action{
		use:     "read NAME",
		short:   "Fetch new messages, print a conversation, and mark it read",
		example: "read steward --last 20",
		addFlags: func(flags *pflag.FlagSet) {
			addOfflineFlag(flags)
			flags.Bool("wait", false, "also read all reactions and votes first, which can take minutes")
			flags.Int("last", 0, "print only the newest `N` messages")
		},
		run: withSyncedConversation(readConversation),
	}.buildCommand()
}

func readConversation(i *invocation, conversation client.Conversation) error {
	notices, err := i.ListNotices()
	if err != nil {
		return err
	}
	i.writeNotices(i.command.ErrOrStderr(), notices)
	if err := i.writeGaps(i.command.ErrOrStderr(), conversation); err != nil {
		return err
	}
	if err := i.fetchResponses(conversation.ID); err != nil {
		return err
	}
	limit, _ := i.command.Flags().GetInt("last")
	messages, err := i.ListMessages(conversation.ID, client.Page{Limit: limit})
	if err != nil {
		return err
	}
	var eventPage client.Page
	if limit > 0 && len(messages) == limit {
		isPrinted := func(id string) bool {
			return slices.ContainsFunc(messages, func(message client.Message) bool { return message.ID == id })
		}
		if first, _ := i.FindFirstUnread(conversation.ID); first.HasUnreadEdit && !isPrinted(first.ID) {
			i.command.PrintErrln("An earlier message was edited since you read it. Omit --last to see it.")
		}
		eventPage.AfterID = messages[0].ID
	}
	events, err := i.ListHistoryEvents(conversation.ID, eventPage)
	if err := i.printMessages(messages, err, events...); err != nil || len(messages) == 0 {
		return err
	}
	// With --last, the printed messages stay unread while an earlier new one is omitted.
	if omittedCount := conversation.UnreadCount - countUnread(messages); limit > 0 && omittedCount > 0 &&
		!i.startsWithUnreadEdits(conversation.ID, omittedCount) {
		return nil
	}
	if err := flushOutput(i.command.Context()); err != nil {
		return err
	}
	unread := slices.DeleteFunc(messages, func(message client.Message) bool { return !message.IsUnread })
	if err := i.MarkShownRead(conversation.ID, unread); err != nil {
		return err
	}
	if slices.ContainsFunc(unread, func(message client.Message) bool { return message.TimerSeconds != 0 }) {
		i.flushReadMark()
	}
	return nil
}

// startsWithUnreadEdits reports whether the first editCount unread messages of a conversation are all unread only by an edit.
func (i *invocation) startsWithUnreadEdits(conversationID string, editCount int) bool {
	const pageSize = 500
	first, err := i.FindFirstUnread(conversationID)
	for page := []client.Message{first}; err == nil && len(page) > 0; {
		for _, message := range page {
			if message.HasUnreadEdit {
				editCount--
			}
			if editCount == 0 || message.IsUnread && !message.HasUnreadEdit {
				return editCount == 0
			}
		}
		page, err = i.ListMessages(conversationID, client.Page{AfterID: page[len(page)-1].ID, Limit: pageSize})
	}
	return false
}

// flushReadMark lets a one-shot command log that timers have started, so that a restore does not return those texts.
func (i *invocation) flushReadMark() {
	if !i.getBool("offline") && !i.GetStatus().IsSuspended {
		i.waitIfOneShot(i.Flush)
	}
}

func countUnread(messages []client.Message) (count int) {
	for _, message := range messages {
		if message.IsUnread {
			count++
		}
	}
	return count
}

func newMessageCommand() *cobra.Command {
	return newParentCommand("message", "Search, edit, retry, cancel and delete messages",
		action{
			use: "search QUERY [NAME]", short: "Search your stored messages, newest first", example: "message search rent\nmessage search rent steward",
			addFlags: func(flags *pflag.FlagSet) { flags.Int("limit", 100, "the most messages to print; 0 means all") },
			run:      searchMessages,
		},
		action{
			use: "retry ID", short: "Send a failed or cancelled message again", example: "message retry \"$MESSAGE_ID\" --wait", addFlags: addWaitFlag,
			run: func(i *invocation) error {
				if err := i.checkReinstatement(); err != nil {
					return err
				}
				return i.deliverMessage(i.RetryMessage(i.arguments[0]))
			},
		},
		newSaveAction(),
		action{use: "cancel ID", short: "Stop sending a message that is not yet delivered", example: "message cancel \"$MESSAGE_ID\"", run: cancelMessage},
		action{
			use: "expand ID", short: "Show a message that may have been written during a block", example: "message expand \"$MESSAGE_ID\"",
			run: func(i *invocation) error {
				message, err := i.ExpandMessage(i.arguments[0])
				return i.printMessages([]client.Message{message}, err)
			},
		},
		editAction, deleteAction, versionsAction, reactAction, responsesAction,
	)
}

func searchMessages(i *invocation) (err error) {
	var conversation client.Conversation
	if len(i.arguments) > 1 {
		if conversation, err = i.FindConversation(i.arguments[1]); err != nil {
			return err
		}
	}
	limit, _ := i.command.Flags().GetInt("limit")
	return i.printMessages(i.SearchMessages(conversation.ID, i.arguments[0], limit))
}

type messageView struct {
	client.Message
	// TextBase64 is set if Text is invalid UTF-8, which a JSON string cannot hold.
	TextBase64 []byte `json:"text_base64,omitempty"`
}

// printMessages returns err, or else prints each message as a heading and its indented text.
func (i *invocation) printMessages(messages []client.Message, err error, events ...client.HistoryEvent) error {
	if err != nil {
		return err
	}
	views := make([]messageView, len(messages))
	for index, message := range messages {
		if views[index].Message = message; !utf8.ValidString(message.Text) {
			views[index].TextBase64 = []byte(message.Text)
		}
	}
	return cli.Print(i.command, views, func(output io.Writer) {
		for _, message := range messages {
			events = i.writeEvents(output, events, message.ID)
			// Members choose their own names, so the fingerprint comes first.
			author := message.Sender + "  from " + safetext.Escape(cmp.Or(message.SenderName, message.Sender))
			if message.Direction == client.Outgoing {
				author = fmt.Sprintf("you (%s)", message.State)
			}
			if message.IsFromOtherCopy {
				author = "from another copy of your profile"
			}
			if message.IsAfterRemoval {
				author = "posted after its author's removal  " + author
			}
			if message.IsLate {
				author = "received late, reportable until " + i.caller.Zone.FormatTime(message.ReportableUntil) + "  " + author
			}
			if message.ReplyTo != "" {
				author = "reply to " + message.ReplyTo + "  " + author
			}
			fmt.Fprintf(output, "%s  %s  %s\n%s", i.caller.Zone.FormatTime(message.Time), message.ID, author, i.formatMessageBody(message))
		}
		i.writeEvents(output, events, "")
	})
}
