package client

import (
	"slices"

	"hushmarket.example/hush/client/internal/database"
)

// An admin can accept a request after its author has deleted the pending chat. So the deletion only hides the chat,
// and the member leaves as soon as it has the roster.

// mayBeAccepted reports whether conversation is a pending group with a request that may be stored.
func (o *outbox) mayBeAccepted(conversation *conversationRecord) bool {
	if conversation.Group == nil || conversation.State != ConversationPending {
		return false
	}
	unsent := slices.DeleteFunc(o.listEntries(conversation, routeRequest), func(entry *outboxEntry) bool { return entry.IsResend || entry.isAttempted() })
	return len(unsent) < len(conversation.Group.listJoinings()) ||
		slices.ContainsFunc(o.listSentEnvelopes(conversation), func(sent *database.Transient[sentEnvelope]) bool { return sent.Value.Route.Kind == routeRequest })
}

// withdrawRequests hides a pending group, and stops writing its requests. It keeps the departures of an earlier membership.
func (v *groupVersions) withdrawRequests(conversation *conversationRecord) {
	envelopes := v.outbox.listSentEnvelopes(conversation)
	v.outbox.removeEntries(v.outbox.listEntries(conversation, routeRequest, routeReminder)...)
	for _, joining := range conversation.Group.listJoinings() {
		joining.IsWithdrawn = true
	}
	v.hideGroup(conversation)
	for _, sent := range envelopes {
		if v.profile.isOwnDeparture(&sent.Value) {
			database.PutTransient(&v.db, sent.Value.buildKey(), sent.Round, sent.Value)
		}
	}
}
