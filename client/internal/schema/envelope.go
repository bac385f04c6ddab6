package schema

import (
	"hushmarket.example/hush/client/internal/channel"
	"hushmarket.example/hush/onion"
)

// Head is the first fragment of an envelope, with what the mailbox stored beside it.
type Head struct {
	Fragment channel.Fragment
	WriteID  [onion.WriteIDSize]byte
	Round    uint64
	Trailer  []byte
}

// ReceivedEnvelope is a complete envelope that is not yet authenticated.
type ReceivedEnvelope struct {
	ID   ID
	Data []byte
	Head Head
	// CompletionRound is the round of the record that completed the envelope.
	CompletionRound uint64
	// AnnouncementRound is the later of that and the conversation's OpenedRound, if the envelope's author caused the latter.
	AnnouncementRound uint64
	// Digests holds those of the fragments after the head.
	Digests []channel.Digest
	// FragmentRounds holds the round of each fragment, unless IsOutOfOrder. A fragment can outlast its record, which the servers have lost.
	FragmentRounds []uint64
	// IsOutOfOrder marks an envelope that precedes its turn. Only a text may have an effect. See receive/ahead.go.
	IsOutOfOrder bool
	// IsResponse marks an envelope of a ChannelResponse.
	IsResponse bool
	// WasSealed marks a post that was opened from a retransmission on a later version's channel.
	WasSealed bool
}
