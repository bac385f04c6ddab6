package sender

import (
	"fmt"
	"slices"
	"strings"

	"hushmarket.example/hush/client/internal/authentication"
	"hushmarket.example/hush/client/internal/emoji"
	"hushmarket.example/hush/client/internal/payloads"
	"hushmarket.example/hush/client/internal/schema"
	"hushmarket.example/hush/franking"
)

// SendPoll is Client.CreatePoll.
func (s *Sender) SendPoll(conversationID, question string, options []string) (*schema.Message, error) {
	conversation, err := s.conversations.GetConversation(conversationID)
	if err != nil {
		return nil, err
	}
	poll := franking.Poll{Question: strings.TrimSpace(question)}
	for _, option := range options {
		option = strings.TrimSpace(option)
		if slices.ContainsFunc(poll.Options, func(other string) bool { return strings.EqualFold(other, option) }) {
			return nil, fmt.Errorf("%w: option %d repeats an earlier one", schema.ErrInvalidArgument, len(poll.Options)+1)
		}
		poll.Options = append(poll.Options, option)
	}
	content, err := poll.BuildContent()
	if err != nil {
		return nil, fmt.Errorf("%w%s", schema.ErrInvalidArgument, strings.TrimPrefix(err.Error(), franking.ErrInvalidContent.Error()))
	}
	return s.sendContent(conversation, content, schema.ID{})
}

// React is Client.React.
func (s *Sender) React(messageID, text string) (*schema.Message, error) {
	if text = strings.TrimSpace(text); text != "" && (len(text) > franking.MaxReactionSize || !emoji.IsValid(text)) {
		return nil, fmt.Errorf("%w: a reaction is exactly one emoji, such as 👍", schema.ErrInvalidArgument)
	}
	return s.sendAction(messageID, franking.Content{Kind: franking.KindReaction, Text: text}, 0)
}

// Vote is Client.Vote.
func (s *Sender) Vote(pollID string, option int) (*schema.Message, error) {
	target, err := s.messages.GetMessage(pollID)
	if err != nil {
		return nil, err
	}
	if target.Content.Kind != franking.KindPoll {
		return nil, fmt.Errorf("%w: the message is not a poll", schema.ErrInvalidArgument)
	}
	if poll, _ := franking.ParsePoll(target.Content.Text); option < 0 || option > len(poll.Options) {
		return nil, fmt.Errorf("%w: the option is %d, and the poll has options 1 to %d", schema.ErrInvalidArgument, option, len(poll.Options))
	}
	return s.sendAction(pollID, franking.Content{Kind: franking.KindVote}, uint8(option))
}

// enqueueResponse is enqueueMessage for a response in a group. It keeps the Sequence of response, unless that is 0.
//
// Each response proves its author, and names it if that is due. So its acceptance depends on no post, and a member
// who has never posted writes no announcement among the posts.
func (s *Sender) enqueueResponse(conversation *schema.Conversation, response *schema.Message) *schema.OutboxEntry {
	payload := s.buildTextPayload(conversation, response)
	if s.announcer.AttachAnnouncement(conversation, payload, false); payload.AuthorProof == nil {
		payload.AuthorProof = authentication.ProveAuthor(&s.Profile, conversation)
	}
	if response.Sequence == 0 {
		s.composer.EncodePayload(conversation, payload)
	}
	envelope := s.composer.SealEncoded(conversation, payloads.EncodePayload(payload))
	route := schema.Route{Kind: schema.RouteResponse, Key: schema.DeriveResponseKey(conversation.Group.State.Key)}
	entry := s.outbox.EnqueueEnvelope(conversation, route, envelope, payload)
	response.ID, response.Sequence, response.IsDated = schema.DeriveID(envelope), payload.Sequence, payload.IsDated
	entry.MessageID, entry.Message = response.ID, response
	s.messages.InsertText(conversation, response)
	s.messages.MarkReceived(response.ID)
	return entry
}

// ResealResponse replaces entry with one for the group's current version. A member who gets both counts them once,
// because they have the same author, kind and target.
func (s *Sender) ResealResponse(conversation *schema.Conversation, entry *schema.OutboxEntry) {
	s.outbox.RemoveEntries(entry)
	previous := s.messages.FindMessage(entry.MessageID)
	if previous == nil {
		return
	}
	response := &schema.Message{
		Author: previous.Author, Content: previous.Content, Target: previous.Target, Option: previous.Option, State: schema.MessageQueued,
		TimeMs: previous.TimeMs, Sequence: max(previous.Sequence, entry.MinSequence), IsDated: previous.IsDated,
	}
	if entry.MinSequence != 0 {
		response.IsDated = s.Clock.SequenceLead <= entry.SealedRound
	}
	s.enqueueResponse(conversation, response).WasHeld = entry.WasHeld || entry.IsAttempted()
	s.messages.DeleteMessage(previous)
	s.outbox.RecordReplacement(previous.ID, response.ID)
}
