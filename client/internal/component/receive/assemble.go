package receive

import (
	"hushmarket.example/hush/client/internal/channel"
	"hushmarket.example/hush/client/internal/component/conversations"
	"hushmarket.example/hush/client/internal/component/groupchanges"
	"hushmarket.example/hush/client/internal/component/messages"
	"hushmarket.example/hush/client/internal/component/readers"
	"hushmarket.example/hush/client/internal/database"
	"hushmarket.example/hush/client/internal/environment"
	"hushmarket.example/hush/client/internal/schema"
	"hushmarket.example/hush/onion"
)

// A record passes through these steps: open the fragment, assemble the envelope, discard a
// duplicate, decrypt and authenticate by the channel's kind, and verify the franking.

// EnvelopeAssembler makes envelopes of records.
type EnvelopeAssembler struct {
	*environment.Environment
	conversations *conversations.Table
	messages      *messages.Table
	readers       *readers.Table
	posts         *groupchanges.Posts
	dispatcher    *envelopeDispatcher
}

func (a *EnvelopeAssembler) ReceiveRecord(r *readers.Reader, mailbox channel.Mailbox, stored *onion.Record) {
	fragment, ok := mailbox.Open(stored.WriteID, stored.Body)
	if !ok || (r.Kind == schema.ChannelGroup || r.Kind == schema.ChannelChange) &&
		a.conversations.ByID[r.OwnerID].Group.IsChannelClosed(r.Key, stored.Round) {
		return
	}
	if r.Kind == schema.ChannelGroup && a.posts.RecordFragmentLocation(r, fragment, stored.Round) {
		defer a.retryRefusedPosts(r, fragment, stored.Round)
	}
	if fragment.IsHead {
		a.assembleEnvelope(r, schema.Head{
			Fragment: fragment, WriteID: stored.WriteID, Round: stored.Round, Trailer: stored.Trailer,
		}, stored.Round)
		return
	}
	digest := fragment.ComputeDigest()
	a.putFragment(r, fragment, digest, stored.Round)
	a.assembleWaitingHeads(r, r.BuildFragmentKey(schema.TableHeads, fragment, digest), stored.Round)
}

// assembleWaitingHeads deletes the heads under waitingPrefix, and assembles each for a record of round.
func (a *EnvelopeAssembler) assembleWaitingHeads(r *readers.Reader, waitingPrefix []byte, round uint64) {
	waitingHeads := database.ListValues[database.Transient[schema.Head]](&a.DB, waitingPrefix)
	a.DB.DeletePrefix(waitingPrefix)
	for _, head := range waitingHeads {
		if a.readers.FindReader(r.OwnerID, r.Key) == r { // An envelope can close its own channel.
			a.assembleEnvelope(r, head.Value, round)
		}
	}
}

func (a *EnvelopeAssembler) assembleEnvelope(r *readers.Reader, head schema.Head, round uint64) {
	var digests []channel.Digest
	fragmentRounds := []uint64{head.Round}
	data, missing := channel.Assemble(head.Fragment, func(digest channel.Digest) *channel.Fragment {
		fragment, storedRound := a.FindFragment(r, head.Fragment, digest)
		digests, fragmentRounds = append(digests, digest), append(fragmentRounds, storedRound)
		return fragment
	})
	if missing != nil {
		database.PutTransient(&a.DB, append(r.BuildFragmentKey(schema.TableHeads, head.Fragment, *missing), head.WriteID[:]...), head.Round, head)
		return
	}
	envelope := &schema.ReceivedEnvelope{
		ID: schema.DeriveID(data), Data: data, Head: head, CompletionRound: round, AnnouncementRound: round,
		Digests: digests, FragmentRounds: fragmentRounds,
	}
	conversation := a.conversations.ByID[r.OwnerID]
	if r.Kind == schema.ChannelContact {
		envelope.AnnouncementRound = max(round, conversation.OpenedRound)
	}
	isDuplicate := a.messages.IsDuplicate(r.OwnerID, envelope)
	if isDuplicate && r.Kind == schema.ChannelGroup {
		a.posts.ReceiveDuplicate(conversation, envelope)
		a.TrackPostFragments(r, envelope)
	}
	if len(data) == 0 || isDuplicate || !a.dispatcher.receiveEnvelope(r, envelope) {
		return
	}
	a.messages.MarkReceivedFrom(r.OwnerID, envelope.ID, round)
	if r.Kind == schema.ChannelSnapshot {
		conversation.OpenedRound = round
		a.DB.SaveRecord(conversation)
	}
	a.TrackPostFragments(r, envelope)
	// In a group, a member could otherwise consume another's fragments with an envelope of its own.
	if r.Kind != schema.ChannelGroup {
		for _, digest := range digests {
			a.DB.Delete(r.BuildSealedFragmentKey(head.Fragment, digest))
		}
	}
}

// retryRefusedPosts judges the posts that a later copy of fragment had located, now that round has an earlier one.
func (a *EnvelopeAssembler) retryRefusedPosts(r *readers.Reader, fragment channel.Fragment, round uint64) {
	a.assembleWaitingHeads(r, r.BuildRefusedPrefix(fragment.ComputeDigest()), round)
}
