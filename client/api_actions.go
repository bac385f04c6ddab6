package client

import (
	"context"

	"hushmarket.example/hush/client/internal/database"
	"hushmarket.example/hush/client/internal/schema"
)

// An action is an edit, a deletion, a reaction or a vote. Its target must have been delivered. A method that queues one
// returns it as a Message outside the history, whose ID [Client.WaitMessage] and [Client.CancelMessage] take. It takes
// effect in this profile at once, and loses that effect if it fails: see [Message.UnsentAction].

// EditMessage replaces the text of this member's message. Recipients can still see and report the earlier versions.
func (c *Client) EditMessage(messageID, text string) (Message, error) {
	return c.evaluateMessage(func() (*schema.Message, error) { return c.sender.EditMessage(messageID, text) })
}

// DeleteForEveryone hides this member's message, or any post of a group in which it is an admin. Recipients can
// see and report its versions until their reporting windows end, and each profile then erases it.
func (c *Client) DeleteForEveryone(messageID string) (Message, error) {
	return c.evaluateMessage(func() (*schema.Message, error) { return c.sender.DeleteForEveryone(messageID) })
}

// ListMessageVersions returns a message as it was first sent, and then its edits. The ID of each reports that version.
// For a message that is deleted for everyone, it returns only the versions that this member can still report.
func (c *Client) ListMessageVersions(messageID string) ([]Message, error) {
	return database.Evaluate(&c.env.DB, func() ([]Message, error) { return c.presenter.listVersions(messageID) })
}

// CreatePoll is Send for a poll. It removes the spaces around the question and each option.
func (c *Client) CreatePoll(conversationID, question string, options []string) (Message, error) {
	return c.evaluateMessage(func() (*schema.Message, error) { return c.sender.SendPoll(conversationID, question, options) })
}

// React replaces this member's reaction to a message with one emoji, or removes it if emoji is empty.
// The members of an announcement-only group can react and vote too.
func (c *Client) React(messageID, emoji string) (Message, error) {
	return c.evaluateMessage(func() (*schema.Message, error) { return c.sender.React(messageID, emoji) })
}

// Vote replaces this member's vote in a poll. option is a number from 1, or 0 to withdraw the vote. Every member sees it.
func (c *Client) Vote(pollID string, option int) (Message, error) {
	return c.evaluateMessage(func() (*schema.Message, error) { return c.sender.Vote(pollID, option) })
}

// ListResponses returns the reactions to a message and the votes in it, oldest first.
func (c *Client) ListResponses(messageID string) ([]Response, error) {
	return database.Evaluate(&c.env.DB, func() ([]Response, error) { return c.presenter.listResponses(messageID) })
}

// WaitResponses blocks until a group's reactions and votes from before the call are read, as far as the indexes have
// announced them. Call it after [Client.Sync], which does not wait for those.
func (c *Client) WaitResponses(ctx context.Context, conversationID string) error {
	var round uint64
	c.env.DB.View(func() { round = c.env.Clock.BroadcastRound })
	return c.env.Connection.WaitUnlessSuspended(ctx, func() bool {
		return !c.readers.Table.LacksResponses(schema.ParseID(conversationID), round)
	})
}
