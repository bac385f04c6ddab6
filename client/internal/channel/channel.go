// Package channel turns a shared key into a sequence of mailboxes: their addresses, the hints that
// announce writes to them, the sealed fragments that they hold, and a reader's cursors.
// It does no I/O and reads no clock.
//
// docs/conversations.md gives the notation, and the derivations of addresses, record keys and hints. A write goes to the
// period that contains its round, and readers ignore any other record.
//
// # Fragments
//
//	fragment = flags (1) || generation (1) || data length (2) || [next (16)] || data || zeros
//	flags    = version 1 << 3 | channel-bound << 2 | last << 1 | head
//	digest   = SHA-256("channel/fragment" || flags || next || data)[:16]
//
// next is the digest of the following fragment. Every fragment but the last is full. A channel-bound envelope is
// assembled from one channel, and only a group's posts other than changes are unbound. An envelope's ID is
// SHA-256("identifier" || envelope)[:8].
//
// # Guards
//
// The salt of a guarded mailbox is the first 16 bytes of its unguarded address, under Guard.AddressKey if that is set.
// The secret for a group's posts is
// HMAC(key, "channel/guard-secret" || first || last)[:16]. That for its changes is random, and only admins have it.
//
// # The channels of package client
//
// Every period is a day, except on an accepted contact's channel.
//
//	Channel        Key                                                      Index            Envelope
//	contact        HMAC(X25519(identity keys), "contact/channel" ||         reader's bucket  ratchet ciphertext
//	               network || writer || reader)
//	link           SHA-256("link/channel" || encryption key)                owner's bucket   HPKE ciphertext
//	reminders      HMAC(link's key, "link/reminder-channel")                none             HPKE ciphertext
//	approvals      HMAC(link's key, "link/approval-channel")                broadcast        GroupApprovals
//	withdrawals    HMAC(approvals' key, "link/withdrawal-channel")          owner's bucket   withdrawal
//	link status    see package linkstatus, for periods of 15 days           none             status
//	welcome        random, or derived from the author seed for a check      joiner's bucket  Payload
//	version check  a link's, with an admin's author key as encryption key   broadcast        HPKE ciphertext
//	fork           HMAC(group key, "group/fork-channel")                    broadcast        group.Retransmission
//	snapshot       SHA-256("group/snapshot" || snapshot)                    broadcast        GroupSnapshot
//	posts          the group key                                            broadcast        signed post
//	changes        HMAC(group key, "group/change-key")                      broadcast        signed post
//	responses      HMAC(group key, "group/response-key")                    broadcast        signed post
//	profile log    HMAC(identity private key, "log/channel" || network)     own bucket       log entry
//
// A shared link's requests and withdrawals are in the broadcast index.
// The writer and the reader are each a member key || identity key. A direct conversation's ID is the ID of the smaller of
// its two channel keys.
package channel

import (
	"encoding/binary"
	"time"

	"hushmarket.example/hush/internal/crypto/symmetric"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/onion"
)

const (
	labelAddress = "hush/v1/channel/address\x00"
	labelHint    = "hush/v1/channel/hint\x00"
	labelRecord  = "hush/v1/channel/record\x00"
)

// Key is the secret of a channel. Every holder can read all of its mailboxes, and write them unless a Guard forbids it.
type Key [32]byte

// Period is the range of rounds in which writes go to one mailbox of a channel.
type Period struct{ FirstRound, LastRound uint64 }

// FindPeriod returns the period that contains round: a day if isDaily, and otherwise ten minutes.
func FindPeriod(network *directory.Network, round uint64, isDaily bool) Period {
	duration := 10 * time.Minute
	if isDaily {
		duration = 24 * time.Hour
	}
	roundCount := max(network.CountRounds(duration), 1)
	firstRound := round - round%roundCount
	return Period{firstRound, firstRound + roundCount - 1}
}

// Mailbox identifies one mailbox.
type Mailbox struct {
	Key    Key
	Period Period
	Guard  Guard `cbor:",omitzero"`
}

func (m Mailbox) deriveValue(label string) [32]byte {
	input := binary.BigEndian.AppendUint64(append(make([]byte, 0, 64), label...), m.Period.FirstRound)
	return symmetric.ComputeMAC(m.Key[:], binary.BigEndian.AppendUint64(input, m.Period.LastRound))
}

// Seal encrypts fragment into a record body of bodySize bytes. The write ID is the synthetic IV, so
// authentication takes no bytes in the body, and a retry has the same write ID. A different generation
// gives a different write ID for the same fragment.
func (m Mailbox) Seal(fragment Fragment, generation uint8, bodySize int) (writeID [onion.WriteIDSize]byte, body []byte) {
	buffer := make([]byte, symmetric.Overhead+bodySize)
	fragment.encodeBody(buffer[symmetric.Overhead:], generation)
	symmetric.Seal(m.deriveValue(labelRecord), nil, buffer)
	return [onion.WriteIDSize]byte(buffer), buffer[symmetric.Overhead:]
}

// Open is the inverse of Seal. It fails for a record from anyone who knows only the address.
func (m Mailbox) Open(writeID [onion.WriteIDSize]byte, body []byte) (Fragment, bool) {
	plaintext, ok := symmetric.Open(m.deriveValue(labelRecord), nil, append(writeID[:], body...))
	if !ok {
		return Fragment{}, false
	}
	return parseFragment(plaintext)
}
