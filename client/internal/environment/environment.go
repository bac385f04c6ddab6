package environment

import (
	"time"

	"hushmarket.example/hush/client/internal/clock"
	"hushmarket.example/hush/client/internal/database"
	"hushmarket.example/hush/client/internal/history"
	"hushmarket.example/hush/client/internal/schema"
	"hushmarket.example/hush/internal/client/session"
	"hushmarket.example/hush/internal/protocol/directory"
)

// Environment is what almost every component needs: the transaction, the member's identity, and the time.
type Environment struct {
	DB     database.DB
	Events EventSink
	// Network and documents are nil until the session exists, and then constant.
	Network    *directory.Network
	Documents  *directory.Store
	Clock      clock.Clock
	Profile    schema.Profile
	Connection Connection
	Account    AccountTable
}

// EventSink is how the components tell the API what a transaction does. Subscribers learn of it only after the commit.
type EventSink interface {
	// EmitChange takes EventConversation, or a kind that has no subject with the zero conversationID.
	EmitChange(kind schema.EventKind, conversationID schema.ID)
	// EmitMessage and EmitReport copy the record as it is during the call.
	EmitMessage(kind schema.EventKind, message *schema.Message)
	EmitReport(report *schema.Report)
	// InvalidateStatus must accompany each change of the Status that needs no write, except in IsLive and in
	// the progress of a catch-up.
	InvalidateStatus()

	// ListChangedConversations returns the subjects of the transaction's EventConversation, possibly with repetitions.
	ListChangedConversations() []schema.ID
	// CountEvents returns the number of the transaction's events so far.
	CountEvents() int

	// The remaining methods call the hooks of a Trace. The record of TraceRecord has caused the events from firstEventIndex on.
	TraceAttempt(entry *schema.OutboxEntry, fragment *schema.OutboxFragment, round uint64, slotIndex int)
	TraceStored(entry *schema.OutboxEntry, fragment *schema.OutboxFragment, round uint64)
	TraceLiveRow(round uint64, offerTime, answerTime time.Time)
	TraceRecord(round uint64, isLive bool, firstEventIndex int)
}

// Wire follows the creation of the session.
func (e *Environment) Wire() {
	e.Connection = Connection{Environment: e, Status: session.Status{State: session.StateOffline}}
	e.Account.env = e
}

// OpenLog returns the updates of a conversation.
func (e *Environment) OpenLog(conversationID schema.ID) history.Log {
	return history.Log{DB: &e.DB, Prefix: schema.TableUpdates.BuildKey(conversationID[:])}
}
