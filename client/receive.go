package client

import (
	"hushmarket.example/hush/client/internal/channel"
	"hushmarket.example/hush/client/internal/database"
	"hushmarket.example/hush/onion"
)

// A record passes through these steps: open the fragment, assemble the envelope, discard a
// duplicate, decrypt and authenticate by the channel's kind, and verify the franking.

// headRecord is the first fragment of an envelope, with what the mailbox stored beside it.
type headRecord struct {
	Fragment channel.Fragment
	WriteID  [onion.WriteIDSize]byte
	Round    uint64
	Trailer  []byte
}

// receivedEnvelope is a complete envelope that is not yet authenticated.
type receivedEnvelope struct {
	id   identifier
	data []byte
	head headRecord
	// completionRound is the round of the record that completed the envelope.
	completionRound uint64
	// announcementRound is the later of that and the conversation's OpenedRound, if the envelope's author caused the latter.
	announcementRound uint64
	// digests holds those of the fragments after the head.
	digests []channel.Digest
	// isAhead marks an envelope that precedes its turn. Only a text may have an effect. See receive_ahead.go.
	isAhead bool
}

// envelopeAssembler makes envelopes of records.
type envelopeAssembler struct {
	*environment
	conversations *conversationTable
	messages      *messageTable
	readers       *readerTable
	posts         *groupPosts
	dispatcher    *envelopeDispatcher
}

func (a *envelopeAssembler) receiveRecord(r *reader, mailbox channel.Mailbox, stored *onion.Record) {
	fragment, ok := mailbox.Open(stored.WriteID, stored.Body)
	if !ok || (r.kind == channelGroup || r.kind == channelChange) && a.conversations.byID[r.ownerID].Group.isChannelClosed(r.key, stored.Round) {
		return
	}
	if r.kind == channelGroup && a.posts.recordFragmentLocation(r, fragment, stored.Round) {
		defer a.retryRefusedPosts(r, fragment, stored.Round)
	}
	if fragment.IsHead {
		a.assembleEnvelope(r, headRecord{fragment, stored.WriteID, stored.Round, stored.Trailer}, stored.Round)
		return
	}
	digest := fragment.ComputeDigest()
	a.putFragment(r, fragment, digest, stored.Round)
	a.assembleWaitingHeads(r, r.buildFragmentKey(tableHeads, fragment, digest), stored.Round)
}

// assembleWaitingHeads deletes the heads under waitingPrefix, and assembles each for a record of round.
func (a *envelopeAssembler) assembleWaitingHeads(r *reader, waitingPrefix []byte, round uint64) {
	waitingHeads := database.ListValues[database.Transient[headRecord]](&a.db, waitingPrefix)
	a.db.DeletePrefix(waitingPrefix)
	for _, head := range waitingHeads {
		if a.readers.findReader(r.ownerID, r.key) == r { // An envelope can close its own channel.
			a.assembleEnvelope(r, head.Value, round)
		}
	}
}

// buildFragmentKey returns the key of digest in the envelope that fragment belongs to. A post may span
// a group's channels. A change must not: only the order within one channel is the same for all members.
func (r *reader) buildFragmentKey(t table, fragment channel.Fragment, digest channel.Digest) []byte {
	var scope channel.Key
	if fragment.IsChannelBound {
		scope = r.key
	}
	return t.buildKey(r.ownerID[:], scope[:], digest[:])
}

func (a *envelopeAssembler) assembleEnvelope(r *reader, head headRecord, round uint64) {
	var digests []channel.Digest
	data, missing := channel.Assemble(head.Fragment, func(digest channel.Digest) *channel.Fragment {
		digests = append(digests, digest)
		return a.findFragment(r, head.Fragment, digest)
	})
	if missing != nil {
		database.PutTransient(&a.db, append(r.buildFragmentKey(tableHeads, head.Fragment, *missing), head.WriteID[:]...), head.Round, head)
		return
	}
	envelope := &receivedEnvelope{deriveIdentifier(data), data, head, round, round, digests, false}
	conversation := a.conversations.byID[r.ownerID]
	if r.kind == channelContact {
		envelope.announcementRound = max(round, conversation.OpenedRound)
	}
	isDuplicate := a.messages.isDuplicate(r.ownerID, envelope)
	if isDuplicate && r.kind == channelGroup {
		a.trackPostFragments(r, envelope)
	}
	if len(data) == 0 || isDuplicate || !a.dispatcher.receiveEnvelope(r, envelope) {
		return
	}
	a.messages.markReceivedFrom(r.ownerID, envelope.id, round)
	if r.kind == channelSnapshot {
		conversation.OpenedRound = round
		a.db.SaveRecord(conversation)
	}
	a.trackPostFragments(r, envelope)
	// In a group, a member could otherwise consume another's fragments with an envelope of its own.
	if r.kind != channelGroup {
		for _, digest := range digests {
			a.db.Delete(r.buildSealedFragmentKey(head.Fragment, digest))
		}
	}
}

// retryRefusedPosts judges the posts that a later copy of fragment had located, now that round has an earlier one.
func (a *envelopeAssembler) retryRefusedPosts(r *reader, fragment channel.Fragment, round uint64) {
	a.assembleWaitingHeads(r, r.buildRefusedPrefix(fragment.ComputeDigest()), round)
}
