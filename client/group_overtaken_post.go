package client

import (
	"slices"

	"hushmarket.example/hush/client/internal/channel"
	"hushmarket.example/hush/client/internal/database"
	"hushmarket.example/hush/internal/crypto/symmetric"
)

// A retried text is shown before its author's later text. If that one preceded an addition, so does the retried text, and the new
// member must not read it. Its entry is therefore completed on a channel that only its author can derive, under the usual
// rules for a text. It is then retransmitted, sealed for the members of the later text's round.

const labelPrivateChannel = "hush/v1/group/private-channel\x00"

func (g *groupRecord) derivePrivateKey() channel.Key {
	return symmetric.ComputeMAC(g.AuthorSeed[:], []byte(labelPrivateChannel))
}

// isStoredPrivately reports whether a fragment of e, a stored post of g, is one that no other member can read.
func (e *outboxEntry) isStoredPrivately(g *groupRecord) bool {
	key := g.derivePrivateKey()
	return slices.ContainsFunc(e.Fragments, func(fragment *outboxFragment) bool { return fragment.Mailbox.Key == key })
}

// findOvertakingRound returns the round of a later text that orders the text of entry before an addition, or 0.
// The retry of a held text is for the members of its own time.
func (o *outbox) findOvertakingRound(conversation *conversationRecord, entry *outboxEntry, history *timeline) uint64 {
	message := o.findEntryMessage(entry)
	if message == nil || entry.WasHeld || entry.SealedRound > conversation.Group.VersionRound {
		return 0
	}
	next := o.openLog(conversation.ID).FindNext(message.buildLogKey())
	if next == nil || next.OrderRound > conversation.Group.VersionRound || o.clock.isExpired(next.OrderRound) {
		return 0
	}
	versions := versionHistory{network: o.network, additionTimes: history.listAdditionTimes(conversation)}
	if !versions.hasAdditionSince(next.OrderRound) {
		return 0
	}
	return next.OrderRound
}

// mayBeOvertaken reports whether a later text, whose result is not yet known, may be stored under a superseded key.
func (o *outbox) mayBeOvertaken(conversation *conversationRecord, entry *outboxEntry) bool {
	g := conversation.Group
	if entry.MessageID.isZero() || entry.SealedRound > g.VersionRound {
		return false
	}
	return slices.ContainsFunc(o.listEntries(conversation, routePost), func(later *outboxEntry) bool {
		return later.Number > entry.Number && !later.MessageID.isZero() && !slices.ContainsFunc(later.Fragments, func(fragment *outboxFragment) bool {
			return !fragment.IsStored && fragment.AttemptRound == 0 || fragment.Mailbox.Key == g.state.Key
		})
	})
}

// prepareOvertakenCopy takes the retained form of entry, which is stored privately, before its retransmission.
func (re *groupResender) prepareOvertakenCopy(conversation *conversationRecord, entry *outboxEntry, sent *sentEnvelope) {
	if round := re.outbox.findOvertakingRound(conversation, entry, re.timeline); round != 0 {
		sent.OriginalRound = round
	}
	sent.KeyID = deriveKeyID(conversation.Group.derivePrivateKey())
	database.PutTransient(&re.db, sent.buildKey(), entry.getCompletionRound(), sent)
}
