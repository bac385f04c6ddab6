package client

import (
	"slices"

	"hushmarket.example/hush/client/internal/channel"
)

// A text can be stored under the previous key after a change has added a member, who cannot derive that key. Its author
// then writes the same envelope under the current key, and only then marks it delivered. Other members discard the copy.

// rewriteRecord is an unfinished text whose author has read an addition since its first attempt.
type rewriteRecord struct {
	MessageID identifier
	// Additions holds, for each channel that a fragment was sent to, the round of the first later addition.
	Additions []channelAddition
	// IsCopied is set once the group has accepted the copy.
	IsCopied bool `cbor:",omitzero"`
}

type channelAddition struct {
	// KeyID stands for the channel's key, which is erased with its version.
	KeyID identifier
	Round uint64
}

// findAdditionRound returns 0 if no addition has followed the version with key.
func (r *rewriteRecord) findAdditionRound(key channel.Key) uint64 {
	keyID := deriveIdentifier(key[:])
	if index := slices.IndexFunc(r.Additions, func(addition channelAddition) bool { return addition.KeyID == keyID }); index >= 0 {
		return r.Additions[index].Round
	}
	return 0
}

func (g *groupRecord) findRewrite(messageID identifier) *rewriteRecord {
	if index := slices.IndexFunc(g.Rewrites, func(rewrite *rewriteRecord) bool { return rewrite.MessageID == messageID }); index >= 0 {
		return g.Rewrites[index]
	}
	return nil
}

// recordAddition follows a change of round that has added a member.
func (o *groupOutcomes) recordAddition(conversation *conversationRecord, round uint64) {
	g := conversation.Group
	for _, entry := range o.outbox.listEntries(conversation, routePost) {
		if entry.MessageID.isZero() || !entry.isAttempted() {
			continue
		}
		rewrite := g.findRewrite(entry.MessageID)
		if rewrite == nil {
			rewrite = &rewriteRecord{MessageID: entry.MessageID}
			g.Rewrites = append(g.Rewrites, rewrite)
		}
		for _, fragment := range entry.Fragments {
			if key := fragment.Mailbox.Key; rewrite.findAdditionRound(key) == 0 {
				rewrite.Additions = append(rewrite.Additions, channelAddition{deriveIdentifier(key[:]), round})
			}
		}
	}
	o.db.SaveRecord(conversation)
}

// lacksCopy reports whether a new member needs a copy of the stored text in entry, and the group has accepted none.
func (g *groupRecord) lacksCopy(entry *outboxEntry) bool {
	rewrite := g.findRewrite(entry.MessageID)
	return rewrite != nil && !rewrite.IsCopied && slices.ContainsFunc(entry.Fragments, func(fragment *outboxFragment) bool {
		round := rewrite.findAdditionRound(fragment.Mailbox.Key)
		return round != 0 && round < entry.getCompletionRound()
	})
}

// reconcileRewrite queues the copy of an accepted text that lacks one. If its author has lost the right to write that, the text is held.
func (o *groupOutcomes) reconcileRewrite(conversation *conversationRecord, entry *outboxEntry) {
	g := conversation.Group
	switch {
	case slices.ContainsFunc(o.outbox.entries, func(other *outboxEntry) bool { return other.IsResend && other.Seed == entry.Seed }):
	case entry.Deadline != nil || g.state == nil:
		for _, fragment := range entry.Fragments {
			*fragment = outboxFragment{Fragment: fragment.Fragment}
		}
		entry.IsPartlyShown = true
		o.outbox.holdEntry(entry)
	default:
		copied := o.outbox.enqueueFragments(conversation, entry.Route, newSentEnvelope(entry).Fragments)
		copied.Seed, copied.Content, copied.IsResend, copied.ResentID = entry.Seed, entry.Content, true, entry.MessageID
	}
}

// recordCopy takes an entry that has left the outbox in state.
func (o *groupOutcomes) recordCopy(conversation *conversationRecord, entry *outboxEntry, state MessageState) {
	if rewrite := conversation.Group.findRewrite(entry.ResentID); rewrite != nil && state == MessageDelivered && !entry.hasLostFragment() {
		rewrite.IsCopied = true
		o.db.SaveRecord(conversation)
	}
}

// deleteRewrite follows the end of entry.
func (o *groupOutcomes) deleteRewrite(conversation *conversationRecord, entry *outboxEntry) {
	g := conversation.Group
	if finished := g.findRewrite(entry.MessageID); finished != nil {
		g.Rewrites = slices.DeleteFunc(g.Rewrites, func(rewrite *rewriteRecord) bool { return rewrite == finished })
		o.db.SaveRecord(conversation)
	}
}
