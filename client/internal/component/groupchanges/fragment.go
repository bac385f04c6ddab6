package groupchanges

import (
	"hushmarket.example/hush/client/internal/channel"
	"hushmarket.example/hush/client/internal/component/readers"
	"hushmarket.example/hush/client/internal/database"
	"hushmarket.example/hush/client/internal/schema"
)

// A post can span a group's channels, which are read in no fixed order, and any member can copy a fragment to a later
// channel. So the earliest copy of each fragment counts, and the newest of those locates the post. A post that
// was refused at one location is judged again when an earlier copy of the deciding fragment is read.

func buildFragmentLocationKey(groupID schema.ID, digest channel.Digest) []byte {
	return schema.BuildScopedKey(groupID, schema.DeriveID(digest[:]))
}

// RecordFragmentLocation keeps the round and the channel of a fragment's earliest copy. It reports whether they replace a later copy's.
func (p *Posts) RecordFragmentLocation(r *readers.Reader, fragment channel.Fragment, round uint64) (isEarlierCopy bool) {
	if fragment.IsChannelBound || fragment.IsHead && fragment.IsLast {
		return false
	}
	var stored database.Transient[schema.ID]
	key := buildFragmentLocationKey(r.OwnerID, fragment.ComputeDigest())
	isKnown := p.DB.LoadValue(key, &stored)
	if !isKnown || round < stored.Round {
		database.PutTransient(&p.DB, key, round, schema.DeriveID(r.Key[:]))
	}
	return isKnown && round < stored.Round
}

// ReceiveLocatedPost is receivePost for an envelope that a record of r completed.
func (p *Posts) ReceiveLocatedPost(conversation *schema.Conversation, r *readers.Reader, envelope *schema.ReceivedEnvelope) bool {
	if len(conversation.Group.Retired) == 0 || envelope.Head.Fragment.IsChannelBound || len(envelope.Digests) == 0 {
		return p.receivePost(conversation, r.Key, envelope)
	}
	key, digest := p.locateNewestFragment(conversation, r.Key, envelope)
	if p.receivePost(conversation, key, envelope) {
		return true
	}
	database.PutTransient(&p.DB, append(r.BuildRefusedPrefix(digest), envelope.Head.WriteID[:]...), envelope.Head.Round, envelope.Head)
	return false
}

// locateNewestFragment returns the channel and the digest of the last-written fragment of a post that a record on
// the channel with key completed, and makes its round the CompletionRound.
func (p *Posts) locateNewestFragment(
	conversation *schema.Conversation, key channel.Key, envelope *schema.ReceivedEnvelope,
) (_ channel.Key, newestDigest channel.Digest) {
	watches, newestRound := p.readers.ListGroupWatches(conversation), uint64(0)
	for _, digest := range append(envelope.Digests, envelope.Head.Fragment.ComputeDigest()) {
		var stored database.Transient[schema.ID]
		if !p.DB.LoadValue(buildFragmentLocationKey(conversation.ID, digest), &stored) || stored.Round <= newestRound {
			continue
		}
		newestDigest, newestRound = digest, stored.Round
		for _, w := range watches {
			if stored.Round > envelope.CompletionRound && w.Kind == schema.ChannelGroup && schema.DeriveID(w.Key[:]) == stored.Value {
				key, envelope.CompletionRound, envelope.AnnouncementRound = w.Key, stored.Round, max(envelope.AnnouncementRound, stored.Round)
			}
		}
	}
	return key, newestDigest
}
