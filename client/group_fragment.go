package client

import (
	"hushmarket.example/hush/client/internal/channel"
	"hushmarket.example/hush/client/internal/database"
)

// A post can span a group's channels, which are read in no fixed order, and any member can copy a fragment to a later
// channel. So the earliest copy of each fragment counts, and the newest of those locates the post. A post that
// was refused at one location is judged again when an earlier copy of the deciding fragment is read.

func buildFragmentLocationKey(groupID identifier, digest channel.Digest) []byte {
	return buildScopedKey(groupID, deriveIdentifier(digest[:]))
}

func (r *reader) buildRefusedPrefix(digest channel.Digest) []byte {
	scope := channel.Key{1} // It differs from the scopes of buildFragmentKey.
	return tableHeads.buildKey(r.ownerID[:], scope[:], digest[:])
}

// recordFragmentLocation keeps the round and the channel of a fragment's earliest copy. It reports whether they replace a later copy's.
func (p *groupPosts) recordFragmentLocation(r *reader, fragment channel.Fragment, round uint64) (isEarlierCopy bool) {
	if fragment.IsChannelBound || fragment.IsHead && fragment.IsLast {
		return false
	}
	var stored database.Transient[identifier]
	key := buildFragmentLocationKey(r.ownerID, fragment.ComputeDigest())
	isKnown := p.db.LoadValue(key, &stored)
	if !isKnown || round < stored.Round {
		database.PutTransient(&p.db, key, round, deriveIdentifier(r.key[:]))
	}
	return isKnown && round < stored.Round
}

// receiveLocatedPost is receivePost for an envelope that a record of r completed.
func (p *groupPosts) receiveLocatedPost(conversation *conversationRecord, r *reader, envelope *receivedEnvelope) bool {
	if len(conversation.Group.Retired) == 0 || envelope.head.Fragment.IsChannelBound || len(envelope.digests) == 0 {
		return p.receivePost(conversation, r.key, envelope)
	}
	key, digest := p.locateNewestFragment(conversation, r.key, envelope)
	if p.receivePost(conversation, key, envelope) {
		return true
	}
	database.PutTransient(&p.db, append(r.buildRefusedPrefix(digest), envelope.head.WriteID[:]...), envelope.head.Round, envelope.head)
	return false
}

// locateNewestFragment returns the channel and the digest of the last-written fragment of a post that a record on
// the channel with key completed, and makes its round the completionRound.
func (p *groupPosts) locateNewestFragment(conversation *conversationRecord, key channel.Key, envelope *receivedEnvelope) (_ channel.Key, newestDigest channel.Digest) {
	watches, newestRound := p.readers.listGroupWatches(conversation), uint64(0)
	for _, digest := range append(envelope.digests, envelope.head.Fragment.ComputeDigest()) {
		var stored database.Transient[identifier]
		if !p.db.LoadValue(buildFragmentLocationKey(conversation.ID, digest), &stored) || stored.Round <= newestRound {
			continue
		}
		newestDigest, newestRound = digest, stored.Round
		for _, w := range watches {
			if stored.Round > envelope.completionRound && w.kind == channelGroup && deriveIdentifier(w.key[:]) == stored.Value {
				key, envelope.completionRound, envelope.announcementRound = w.key, stored.Round, max(envelope.announcementRound, stored.Round)
			}
		}
	}
	return key, newestDigest
}
