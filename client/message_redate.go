package client

import (
	"hushmarket.example/hush/client/internal/database"
	"hushmarket.example/hush/client/internal/networktime"
)

// redateHistory corrects this member's texts and notes. Those that were written without the network's time end the history.
func (c *Client) redateHistory(correction *networktime.Correction, conversation *conversationRecord) {
	var texts []*messageRecord
	for message := range c.messages.scanTextsBackward(conversation) {
		if message.TimeMs < correction.GetFirstMs() {
			break
		}
		if message.Author == c.profile.MemberKey && !message.IsRecovered {
			texts = append(texts, message)
		}
	}
	for _, message := range texts {
		message.TimeMs = correction.Apply(message.TimeMs)
		if c.messages.putMessage(message); conversation.Contact != nil && message.Round == 0 {
			u := c.messages.loadUpdate(message)
			u.StoredRound = c.clock.redateRound(correction, u.StoredRound)
			c.messages.applyChanges(conversation, c.openLog(conversation.ID).Replace(u))
		}
	}
	for _, event := range database.ListValues[historyEventRecord](&c.db, tableHistoryEvents.buildKey(conversation.ID[:])) {
		if conversation.Contact != nil && event.Actor.MemberKey == c.profile.MemberKey {
			c.db.Delete(buildEventKey(conversation.ID, event.getPosition()))
			event.TimeMs, event.Position = correction.Apply(event.TimeMs), c.clock.redateRound(correction, event.Position)
			c.db.PutValue(buildEventKey(conversation.ID, event.getPosition()), event)
		}
	}
}
