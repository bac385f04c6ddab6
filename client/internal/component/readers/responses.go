package readers

import (
	"math"
	"slices"

	"hushmarket.example/hush/client/internal/schema"
)

// IsResponses reports whether r reads a group's reactions and votes. Nothing but their totals waits for such a reader.
func (r *Reader) IsResponses() bool { return r.Kind == schema.ChannelResponse }

// mayHideResponses reports whether r's pending records leave totals incomplete. A change reveals the next channel of responses.
func (r *Reader) mayHideResponses() bool { return r.IsResponses() || r.Kind == schema.ChannelChange }

// LacksResponses reports whether the group with ownerID may have unread reactions or votes of lastRound or earlier.
func (t *Table) LacksResponses(ownerID schema.ID, lastRound uint64) bool {
	return slices.ContainsFunc(t.Pending, func(r *Reader) bool {
		return r.OwnerID == ownerID && r.mayHideResponses() && r.HasPendingRecord(lastRound)
	})
}

// PublishResponseProgress tells the subscribers if the result of LacksResponses for r's group has changed.
func (t *Table) PublishResponseProgress(r *Reader) {
	if !r.mayHideResponses() {
		return
	}
	conversation, lacksResponses := t.conversations.ByID[r.OwnerID], t.LacksResponses(r.OwnerID, math.MaxUint64)
	if conversation != nil && conversation.LacksResponses != lacksResponses {
		conversation.LacksResponses = lacksResponses
		t.conversations.EmitConversation(conversation)
	}
}
