package schema

import (
	"cmp"

	"hushmarket.example/hush/client/internal/channel"
	"hushmarket.example/hush/client/internal/group"
	"hushmarket.example/hush/client/internal/payloads"
	"hushmarket.example/hush/franking"
	"hushmarket.example/hush/internal/protocol/hushpb"
)

// SentEnvelope is what remains of a stored OutboxEntry. It is deleted with its message.
type SentEnvelope struct {
	ConversationID ID
	Route          Route
	Seed           franking.Seed
	Content        []byte
	Fragments      []channel.Fragment
	// FirstRound stored the oldest fragment. The database.Transient's round stored the newest.
	FirstRound uint64
	// OriginalRound completed the first transmission. Earlier releases omit it.
	OriginalRound uint64 `cbor:",omitzero"`
	// HintRound is that of the newest write. A repeated write is acknowledged with the first one's round, but has its own hint.
	HintRound uint64 `cbor:",omitzero"`
	// RenewalRound is when a post's newest renewal was queued, or 0.
	RenewalRound uint64 `cbor:",omitzero"`
	// KeyID identifies the channel that stored the last fragment of a post's first transmission. Earlier releases omit it.
	KeyID ID `cbor:",omitzero"`
	// OfferedLinkID is set on an offer.
	OfferedLinkID ID `cbor:",omitzero"`
	// IsFromOtherCopy is set on a post that this copy of the profile has read, and has not written. Only a loss retransmits it.
	IsFromOtherCopy bool `cbor:",omitzero"`
}

func BuildSentEnvelopeKey(conversationID, envelopeID ID) []byte {
	return TableSentEnvelopes.BuildKey(conversationID[:], envelopeID[:])
}

func (s *SentEnvelope) JoinFragments() (envelope []byte) {
	for _, fragment := range s.Fragments {
		envelope = append(envelope, fragment.Data...)
	}
	return envelope
}

func (s *SentEnvelope) BuildKey() []byte {
	return BuildSentEnvelopeKey(s.ConversationID, DeriveID(s.JoinFragments()))
}

func (s *SentEnvelope) GetOriginalRound() uint64 { return cmp.Or(s.OriginalRound, s.FirstRound) }

func NewSentEnvelope(entry *OutboxEntry) *SentEnvelope {
	sent := &SentEnvelope{
		ConversationID: entry.ConversationID, Route: entry.Route, Seed: entry.Seed, Content: entry.Content,
		OriginalRound: entry.GetCompletionRound(),
	}
	sent.OfferedLinkID = entry.OfferedLinkID
	for _, fragment := range entry.Fragments {
		sent.Fragments = append(sent.Fragments, fragment.Fragment)
		if entry.Route.Kind == RoutePost && fragment.IsStored && fragment.StoredRound == sent.OriginalRound {
			sent.KeyID = DeriveKeyID(fragment.Mailbox.Key)
		}
	}
	return sent
}

func DeriveKeyID(key channel.Key) ID { return DeriveID(key[:]) }

// ParseRetransmission returns the signed envelope that s repeats, and its payload. Both are nil unless s is a retransmission.
func (s *SentEnvelope) ParseRetransmission() ([]byte, *hushpb.Payload) {
	if s.Route.Kind != RouteFork {
		return nil, nil
	}
	record, ok := group.ParseRetransmission(s.JoinFragments())
	if !ok {
		return nil, nil
	}
	payload, _ := payloads.ParsePayload(record.Envelope[min(len(record.Envelope), group.PostHeaderSize):])
	return record.Envelope, payload
}
