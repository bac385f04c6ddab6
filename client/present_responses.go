package client

import (
	"cmp"
	"maps"
	"math"
	"slices"

	"hushmarket.example/hush/client/internal/emoji"
	"hushmarket.example/hush/client/internal/projection"
	"hushmarket.example/hush/client/internal/schema"
	"hushmarket.example/hush/client/internal/update"
	"hushmarket.example/hush/franking"
)

// presentPoll replaces the Text of message, a poll, with its question.
func presentPoll(message *Message, annotations projection.Annotations) {
	parsed, err := franking.ParsePoll(message.Text)
	if err != nil { // A late quotation has no text.
		return
	}
	message.Text, message.Poll = parsed.Question, &Poll{OwnVote: int(annotations.OwnVote)}
	for index, option := range parsed.Options {
		message.Poll.Options = append(message.Poll.Options, PollOption{option, annotations.VoteCounts[uint8(index+1)]})
	}
}

// presentReactions counts the spellings of one emoji together, and shows the longest, which has the variation selectors.
func presentReactions(annotations projection.Annotations) []ReactionCount {
	if len(annotations.ReactionCounts) == 0 {
		return nil
	}
	merged := map[string]ReactionCount{}
	for spelling, count := range annotations.ReactionCounts {
		reaction := merged[emoji.Fold(spelling)]
		if cmp.Or(cmp.Compare(len(spelling), len(reaction.Emoji)), cmp.Compare(spelling, reaction.Emoji)) > 0 {
			reaction.Emoji = spelling
		}
		reaction.Count, reaction.IsOwn = reaction.Count+count, reaction.IsOwn || spelling == annotations.OwnReaction
		merged[emoji.Fold(spelling)] = reaction
	}
	return slices.SortedFunc(maps.Values(merged), func(a, b ReactionCount) int {
		return cmp.Or(cmp.Compare(b.Count, a.Count), cmp.Compare(a.Emoji, b.Emoji))
	})
}

// lacksResponses is Message.LacksResponses. A former member reads no further response.
func (p *presenter) lacksResponses(conversation *schema.Conversation) bool {
	return conversation.Group != nil && (conversation.State != ConversationActive || p.readers.LacksResponses(conversation.ID, math.MaxUint64))
}

// listResponses is Client.ListResponses.
func (p *presenter) listResponses(messageID string) ([]Response, error) {
	target, err := p.messages.GetMessage(messageID)
	if err != nil {
		return nil, err
	}
	poll, _ := franking.ParsePoll(target.Content.Text)
	responses := []Response{}
	var later *schema.Message
	for _, action := range slices.Backward(p.messages.ListActions(target, update.KindReaction, update.KindVote)) {
		if action.BuildActionUpdate().IsVoid && !action.IsRevoked {
			continue
		}
		isReplaced := action.IsRevoked || later != nil && later.Author == action.Author && later.Content.Kind == action.Content.Kind
		if !action.IsRevoked {
			later = action
		}
		shown := p.presentVersion(action, nil)
		response := Response{
			ID: shown.ID, Sender: shown.Sender, SenderName: shown.SenderName, Direction: shown.Direction, Time: shown.Time,
			IsReplaced: isReplaced || target.IsDeleted(),
		}
		switch {
		case action.Content.Kind == franking.KindReaction &&
			(!response.IsReplaced || shown.Direction == Incoming && p.messages.CanReport(action)):
			response.Emoji = shown.Text
		case action.Content.Kind == franking.KindVote && !response.IsReplaced && target.Content.Kind == franking.KindPoll &&
			int(action.Option) <= len(poll.Options):
			response.Option = int(action.Option)
		}
		if response.Emoji != "" || response.Option != 0 {
			responses = append(responses, response)
		}
	}
	slices.SortStableFunc(responses, func(a, b Response) int { return a.Time.Compare(b.Time) })
	return responses, nil
}
