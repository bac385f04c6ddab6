package client

import (
	"hushmarket.example/hush/client/internal/database"
)

// conversationEraser deletes what every table holds of a conversation.
type conversationEraser struct {
	*environment
	conversations *conversationTable
	messages      *messageTable
	requests      *requestTable
	resends       *resendTable
	readers       *readerTable
	outbox        *outbox
}

// deleteContent deletes the conversation's messages, names, notices and requests.
func (e *conversationEraser) deleteContent(conversation *conversationRecord) {
	id := conversation.ID
	e.resends.deleteResend(id)
	e.resends.notices.removeChatNotices(id)
	for _, list := range []table{tableHistory, tableNames} {
		for _, message := range database.ListValues[messageRecord](&e.db, list.buildKey(id[:])) {
			e.messages.deleteMessage(message)
		}
	}
	e.requests.takeRequests(id)
	e.db.DeletePrefix(buildDeferredPrefix(id))
	e.db.DeletePrefix(tableExpiredTexts.buildKey(id[:]))
	for _, t := range []table{tableUpdates, tableGaps, tableHeld, tableAuthors, tableSentEnvelopes, tableHistoryEvents, tableGroupOutcomes, tableDrafts} {
		e.db.DeletePrefix(t.buildKey(id[:]))
	}
}

func (e *conversationEraser) deleteConversation(conversation *conversationRecord) {
	id := conversation.ID
	e.deleteContent(conversation)
	e.outbox.removeEntries(e.outbox.listEntries(conversation)...)
	e.readers.setWatches(id)
	e.conversations.removeConversation(conversation)
}
