package client

import "hushmarket.example/hush/client/internal/channel"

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
func (c *Client) recordFragmentLocation(r *reader, fragment channel.Fragment, round uint64) (isEarlierCopy bool) {
	if fragment.IsChannelBound || fragment.IsHead && fragment.IsLast {
		return false
	}
	var stored transientValue[identifier]
	key := buildFragmentLocationKey(r.ownerID, fragment.ComputeDigest())
	isKnown := c.loadValue(key, &stored)
	if !isKnown || round < stored.Round {
		putTransient(c, key, round, deriveIdentifier(r.key[:]))
	}
	return isKnown && round < stored.Round
}

// retryRefusedPosts judges the posts that a later copy of fragment had located, now that round has an earlier one.
func (c *Client) retryRefusedPosts(r *reader, fragment channel.Fragment, round uint64) {
	c.assembleWaitingHeads(r, r.buildRefusedPrefix(fragment.ComputeDigest()), round)
}

// receiveLocatedPost is receivePost for an envelope that a record of r completed.
func (c *Client) receiveLocatedPost(conversation *conversationRecord, r *reader, envelope *receivedEnvelope) bool {
	if len(conversation.Group.Retired) == 0 || envelope.head.Fragment.IsChannelBound || len(envelope.digests) == 0 {
		return c.receivePost(conversation, r.key, envelope)
	}
	key, digest := c.locateNewestFragment(conversation, r.key, envelope)
	if c.receivePost(conversation, key, envelope) {
		return true
	}
	putTransient(c, append(r.buildRefusedPrefix(digest), envelope.head.WriteID[:]...), envelope.head.Round, envelope.head)
	return false
}

// locateNewestFragment returns the channel and the digest of the last-written fragment of a post that a record on
// the channel with key completed, and makes its round the completionRound.
func (c *Client) locateNewestFragment(conversation *conversationRecord, key channel.Key, envelope *receivedEnvelope) (_ channel.Key, newestDigest channel.Digest) {
	watches, newestRound := c.listGroupWatches(conversation), uint64(0)
	for _, digest := range append(envelope.digests, envelope.head.Fragment.ComputeDigest()) {
		var stored transientValue[identifier]
		if !c.loadValue(buildFragmentLocationKey(conversation.ID, digest), &stored) || stored.Round <= newestRound {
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
