package membercli

import (
	"context"
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/pflag"

	"hushmarket.example/hush/client"
	"hushmarket.example/hush/internal/app/cli"
	"hushmarket.example/hush/internal/app/safetext"
)

// This file has the commands for reactions and polls.

// responseWaitTimeout bounds the wait for reactions and votes after the texts have been read.
const responseWaitTimeout = 3 * time.Second

var reactAction = action{
	use: "react ID [EMOJI]", short: "React to a message with one emoji, which replaces your earlier one",
	example: "message react \"$MESSAGE_ID\" 👍\nmessage react \"$MESSAGE_ID\" --undo",
	addFlags: func(flags *pflag.FlagSet) {
		addWaitFlag(flags)
		addUndoFlag(flags)
	},
	run: func(i *invocation) error {
		emoji, err := i.getChoice("EMOJI")
		if err != nil {
			return err
		}
		return i.deliverAction(func() (client.Message, error) { return i.React(i.arguments[0], emoji) })
	},
}

var responsesAction = action{
	use: "responses ID", short: "Show who has reacted to a message, and how each member has voted",
	example: "message responses \"$MESSAGE_ID\" --wait",
	addFlags: func(flags *pflag.FlagSet) {
		addWaitFlag(flags)
		addOfflineFlag(flags)
	},
	run: listResponses,
}

var pollAction = action{
	use: "poll GROUP QUESTION OPTION...", short: "Post a poll with 2 to 12 options; votes are not secret",
	example: "group poll \"Building 4\" \"Withhold the rent?\" Yes No \"Not yet\"", addFlags: addWaitFlag,
	run: withConversation(func(i *invocation, group client.Conversation) error {
		return i.deliverAction(func() (client.Message, error) { return i.CreatePoll(group.ID, i.arguments[1], i.arguments[2:]) })
	}),
}

var voteAction = action{
	use: "vote ID [OPTION]", short: "Vote in a poll, by an option's number or text; every member sees your vote",
	example: "group vote \"$POLL_ID\" 1\ngroup vote \"$POLL_ID\" --undo",
	addFlags: func(flags *pflag.FlagSet) {
		addWaitFlag(flags)
		addUndoFlag(flags)
	},
	run: func(i *invocation) error {
		choice, err := i.getChoice("OPTION")
		if err != nil {
			return err
		}
		return i.deliverAction(func() (client.Message, error) {
			poll, err := i.GetMessage(i.arguments[0])
			option := 0
			if err == nil && poll.Poll != nil && choice != "" {
				option, err = findOption(poll.Poll.Options, choice)
			}
			if err != nil {
				return poll, err
			}
			return i.Vote(poll.ID, option)
		})
	},
}

// getChoice returns the second argument, whose name is name, or "" with --undo.
func (i *invocation) getChoice(name string) (choice string, _ error) {
	if len(i.arguments) > 1 {
		choice = strings.TrimSpace(i.arguments[1])
	}
	if (choice == "") != i.getBool("undo") {
		return "", fmt.Errorf("give either the argument %s or --undo", name)
	}
	return choice, nil
}

// findOption returns the number of the option whose number or text is choice.
func findOption(options []client.PollOption, choice string) (int, error) {
	var numbers []int
	for index, option := range options {
		if strings.TrimPrefix(choice, "#") == strconv.Itoa(index+1) || !strings.HasPrefix(choice, "#") && strings.EqualFold(option.Text, choice) {
			numbers = append(numbers, index+1)
		}
	}
	switch len(numbers) {
	case 0:
		return 0, fmt.Errorf("the poll has no option %.40q: give a number from 1 to %d, or an option's text", choice, len(options))
	case 1:
		return numbers[0], nil
	}
	return 0, fmt.Errorf("%.40q can mean option %d or option %d: give '#%[2]d' or '#%[3]d'", choice, numbers[0], numbers[1])
}

// fetchResponses follows Sync. Without --wait it leaves a long backlog unread, and the totals then say so.
func (i *invocation) fetchResponses(conversationID string) error {
	if i.getBool("offline") || i.GetStatus().State != "online" {
		return nil
	}
	if i.getBool("wait") {
		return i.WaitResponses(i.ctx, conversationID)
	}
	ctx, cancel := context.WithTimeout(i.ctx, responseWaitTimeout)
	defer cancel()
	_ = i.WaitResponses(ctx, conversationID)
	return nil
}

func listResponses(i *invocation) error {
	if !i.getBool("offline") {
		if err := i.syncBriefly(); err != nil && i.getBool("wait") {
			return err
		}
	}
	message, err := i.GetMessage(i.arguments[0])
	if err == nil {
		err = i.fetchResponses(message.ConversationID)
	}
	if err != nil {
		return err
	}
	responses, err := i.ListResponses(message.ID)
	if err != nil {
		return err
	}
	if message.LacksActions {
		i.command.PrintErrln(missedActionsNote)
	} else if conversation, err := i.FindConversation(message.ConversationID); err == nil && conversation.LacksResponses {
		i.command.PrintErrln(incompleteTotalsNote)
	}
	return cli.PrintTable(i.command, responses, "ID\tMEMBER\tRESPONSE\tNAME", func(response client.Response) []any {
		choice := response.Emoji
		if response.Option != 0 {
			choice = fmt.Sprint("option ", response.Option)
		} else if response.IsReplaced {
			choice += " (withdrawn)"
		}
		return []any{response.ID, response.Sender, choice, response.SenderName}
	})
}

const incompleteTotalsNote = "incomplete: more reactions or votes may be unread; --wait reads them all"

const missedActionsNote = "may be outdated: you have missed a time in which it could be edited, deleted or responded to"

// listResponseNotes returns the lines for the poll and the reactions of message.
func listResponseNotes(message client.Message) (notes []string) {
	if poll := message.Poll; poll != nil {
		for index, option := range poll.Options {
			marker := map[bool]string{true: ", with yours"}[index+1 == poll.OwnVote]
			notes = append(notes, fmt.Sprintf("option %d (votes: %d%s): %s", index+1, option.VoteCount, marker, safetext.Escape(option.Text)))
		}
		notes = append(notes, "votes are not secret")
	}
	var reactions []string
	for _, reaction := range message.Reactions {
		reactions = append(reactions, fmt.Sprint(safetext.Escape(reaction.Emoji), " ", reaction.Count))
	}
	if len(reactions) > 0 {
		notes = append(notes, "reactions: "+strings.Join(reactions, ", "))
	}
	if message.LacksActions {
		notes = append(notes, missedActionsNote)
	} else if message.LacksResponses {
		notes = append(notes, incompleteTotalsNote)
	}
	return notes
}
