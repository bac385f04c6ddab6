package client

import (
	"time"

	"hushmarket.example/hush/client/internal/database"
	"hushmarket.example/hush/internal/protocol/directory"
)

// environment is what almost every component needs: the transaction, the member's identity, and the time.
type environment struct {
	db     database.DB
	events eventSink
	// network and documents are nil until the session exists, and then constant.
	network   *directory.Network
	documents *directory.Store
	clock     roundClock
	profile   profileRecord
	account   accountTable
}

// eventSink is how the components tell the API what a transaction does. Subscribers learn of it only after the commit.
type eventSink interface {
	// emitChange takes EventConversation, or a kind that has no subject with the zero conversationID.
	emitChange(kind EventKind, conversationID identifier)
	// emitMessage and emitReport copy the record as it is during the call.
	emitMessage(kind EventKind, message *messageRecord)
	emitReport(report *reportRecord)
	// invalidateStatus must accompany each change of the Status that needs no write, except in IsLive and in
	// the progress of a catch-up.
	invalidateStatus()

	// listChangedConversations returns the subjects of the transaction's EventConversation, possibly with repetitions.
	listChangedConversations() []identifier
	// countEvents returns the number of the transaction's events so far.
	countEvents() int

	// The remaining methods call the hooks of a Trace. The record of traceRecord has caused the events from firstEventIndex on.
	traceAttempt(entry *outboxEntry, fragment *outboxFragment, round uint64)
	traceStored(entry *outboxEntry, fragment *outboxFragment, round uint64)
	traceLiveRow(round uint64, offerTime, answerTime time.Time)
	traceRecord(round uint64, isLive bool, firstEventIndex int)
}
