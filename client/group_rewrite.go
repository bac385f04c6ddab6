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
	IsQueued  bool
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

func (g *groupRecord) findRewrite(entry *outboxEntry) *rewriteRecord {
	if index := slices.IndexFunc(g.Rewrites, func(rewrite *rewriteRecord) bool { return rewrite.MessageID == entry.MessageID }); index >= 0 {
		return g.Rewrites[index]
	}
	return nil
}

// recordAddition follows a change of round that has added a member.
func (o *groupOutcomes) recordAddition(conversation *conversationRecord, round uint64) {
	g := conversation.Group
	for _, entry := range o.outbox.listEntries(conversation, routePost) {
		if !entry.isGroupText() || !entry.isAttempted() {
			continue
		}
		rewrite := g.findRewrite(entry)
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

// reconcileRewrite queues the copy of an accepted text if a new member needs one, and reports whether that is still unsent.
func (o *groupOutcomes) reconcileRewrite(conversation *conversationRecord, entry *outboxEntry) (isUnsent bool) {
	rewrite := conversation.Group.findRewrite(entry)
	if rewrite == nil {
		return false
	}
	if rewrite.IsQueued {
		return slices.ContainsFunc(o.outbox.entries, func(other *outboxEntry) bool { return other.IsResend && other.Seed == entry.Seed })
	}
	var fragments []channel.Fragment
	for _, fragment := range entry.Fragments {
		round := rewrite.findAdditionRound(fragment.Mailbox.Key)
		fragments, rewrite.IsQueued = append(fragments, fragment.Fragment), rewrite.IsQueued || round != 0 && round < entry.getCompletionRound()
	}
	if rewrite.IsQueued {
		copied := o.outbox.enqueueFragments(conversation, entry.Route, fragments)
		copied.Seed, copied.Content, copied.IsResend = entry.Seed, entry.Content, true
		o.db.SaveRecord(conversation)
	}
	return rewrite.IsQueued
}

// deleteRewrite follows the end of entry.
func (o *groupOutcomes) deleteRewrite(conversation *conversationRecord, entry *outboxEntry) {
	g := conversation.Group
	if finished := g.findRewrite(entry); finished != nil {
		g.Rewrites = slices.DeleteFunc(g.Rewrites, func(rewrite *rewriteRecord) bool { return rewrite == finished })
		o.db.SaveRecord(conversation)
	}
}
