package client

import (
	"hushmarket.example/hush/client/internal/channel"
	"hushmarket.example/hush/franking"
	"hushmarket.example/hush/internal/protocol/hushpb"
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
	// announcementRound is the later of that and the conversation's OpenedRound.
	announcementRound uint64
	// digests holds those of the fragments after the head.
	digests []channel.Digest
}

func (c *Client) receiveRecord(r *reader, mailbox channel.Mailbox, stored *onion.Record) {
	fragment, ok := mailbox.Open(stored.WriteID, stored.Body)
	if !ok || (r.kind == channelGroup || r.kind == channelChange) && c.conversations[r.ownerID].Group.isChannelClosed(r.key, stored.Round) {
		return
	}
	if r.kind == channelGroup && c.recordFragmentLocation(r, fragment, stored.Round) {
		defer c.retryRefusedPosts(r, fragment, stored.Round)
	}
	if fragment.IsHead {
		c.assembleEnvelope(r, headRecord{fragment, stored.WriteID, stored.Round, stored.Trailer}, stored.Round)
		return
	}
	digest := fragment.ComputeDigest()
	putTransient(c, r.buildFragmentKey(tableFragments, fragment, digest), stored.Round, fragment)
	c.assembleWaitingHeads(r, r.buildFragmentKey(tableHeads, fragment, digest), stored.Round)
}

// assembleWaitingHeads deletes the heads under waitingPrefix, and assembles each for a record of round.
func (c *Client) assembleWaitingHeads(r *reader, waitingPrefix []byte, round uint64) {
	waitingHeads := listValues[transientValue[headRecord]](c, waitingPrefix)
	c.deletePrefix(waitingPrefix)
	for _, head := range waitingHeads {
		if c.findReader(r.ownerID, r.key) == r { // An envelope can close its own channel.
			c.assembleEnvelope(r, head.Value, round)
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

func (c *Client) assembleEnvelope(r *reader, head headRecord, round uint64) {
	var digests []channel.Digest
	data, missing := channel.Assemble(head.Fragment, func(digest channel.Digest) *channel.Fragment {
		digests = append(digests, digest)
		return findTransient[channel.Fragment](c, r.buildFragmentKey(tableFragments, head.Fragment, digest))
	})
	if missing != nil {
		putTransient(c, append(r.buildFragmentKey(tableHeads, head.Fragment, *missing), head.WriteID[:]...), head.Round, head)
		return
	}
	envelope := &receivedEnvelope{deriveIdentifier(data), data, head, round, round, digests}
	conversation := c.conversations[r.ownerID]
	if r.kind == channelContact || r.kind == channelGroup {
		envelope.announcementRound = max(round, conversation.OpenedRound)
	}
	if len(data) == 0 || c.isDuplicate(r.ownerID, envelope) || !c.receiveEnvelope(r, envelope) {
		return
	}
	c.markReceived(envelope.id)
	if r.kind == channelSnapshot {
		conversation.OpenedRound = round
		c.saveRecord(conversation)
	}
	// In a group, a member could otherwise consume another's fragments with an envelope of its own.
	if r.kind != channelGroup {
		for _, digest := range digests {
			c.store.Delete(r.buildFragmentKey(tableFragments, head.Fragment, digest))
		}
	}
}

// receiveEnvelope reports whether envelope was valid. An invalid one changes no conversation, so its
// sender can repeat it, which an honest sender does if a hop damaged its trailer.
func (c *Client) receiveEnvelope(r *reader, envelope *receivedEnvelope) bool {
	conversation := c.conversations[r.ownerID]
	switch r.kind {
	case channelContact:
		return c.receiveFromContact(conversation, envelope)
	case channelLog:
		return c.receiveLogEntry(envelope)
	case channelLink:
		return c.receiveRequest(c.links[r.ownerID], envelope)
	case channelWelcome:
		return c.receiveWelcome(conversation, r.key, envelope)
	case channelApproval:
		return c.receiveApprovals(conversation, r.key, envelope)
	case channelSnapshot:
		return c.receiveSnapshot(conversation, r.key, envelope)
	case channelFork:
		return c.receiveForkClaim(conversation, r.key, envelope)
	case channelCheck:
		return c.receiveCheck(conversation, envelope)
	default:
		return c.receiveLocatedPost(conversation, r, envelope)
	}
}

func (c *Client) isReceived(id identifier) bool {
	return c.store.Get(tableReceived.buildKey(id[:])) != nil || c.store.Get(tableMessageKeys.buildKey(id[:])) != nil
}

func (c *Client) markReceived(id identifier) {
	putTransient(c, tableReceived.buildKey(id[:]), c.getCurrentRound(), true)
}

// verifyContent is the only source of incoming messages, and so enforces I1. It returns nil unless
// the content of payload is reportable against author, now, and its sender has not delayed it (window.go).
func (c *Client) verifyContent(envelope *receivedEnvelope, payload *hushpb.Payload, author [32]byte) *messageRecord {
	round := envelope.head.Round
	if len(payload.Seed) != franking.SeedSize || c.isExpired(round) || round < c.getFirstTimelyRound(envelope.announcementRound) {
		return nil
	}
	seed, committed := commitPayload(payload)
	report, ok := c.verifyTrailer(round, seed, committed, envelope.head.Trailer, author)
	if !ok {
		return nil
	}
	buildMessage := func(id identifier, pairIndex uint8) *messageRecord {
		if payload.IsPaired {
			report = buildPair(payload).Open(report, pairIndex)
		}
		content, parseErr := franking.ParseContent(report.Content)
		evidence, err := report.Encode()
		if parseErr != nil || err != nil || content.Kind == franking.KindControl || isEmptyContent(content) {
			return nil
		}
		tag := report.ComputeTag()
		return &messageRecord{
			ID: id, Sequence: payload.Sequence, Author: author, Content: content, State: MessageDelivered,
			TimeMs: c.network.CloseTime(round).UnixMilli(), Round: round, Tag: tag[:], evidence: evidence, announcementRound: envelope.announcementRound,
		}
	}
	message := buildMessage(envelope.id, pairIndexText)
	if message == nil {
		return nil
	}
	if len(payload.ReplyTo) == len(message.ReplyTo) {
		message.ReplyTo = identifier(payload.ReplyTo)
	}
	if payload.IsPaired && len(payload.PairedName) > 0 {
		if name := buildMessage(derivePairedNameID(envelope.id), pairIndexName); name != nil && name.Content.Kind == franking.KindDisplayName {
			message.pairedName = name
		}
	}
	return message
}

// isEmptyContent reports whether content is an empty text or name. An empty name would hide the next rename.
func isEmptyContent(content franking.Content) bool {
	if content.Kind == franking.KindContactRequest {
		return content.Name == ""
	}
	return content.Text == ""
}

func (c *Client) verifyTrailer(round uint64, seed franking.Seed, content, trailer []byte, author [32]byte) (franking.Report, bool) {
	for _, keys := range c.session.Store().ListDirectories(round) {
		verifier := franking.Verifier{Network: c.network.ID, HopKeys: keys.FrankingKeys}
		if report, err := verifier.VerifyMessage(round, seed, content, trailer, author); err == nil {
			return report, true
		}
	}
	return franking.Report{}, false
}
