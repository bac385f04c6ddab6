package client

import (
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
