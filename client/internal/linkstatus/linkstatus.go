// Package linkstatus tells the holder of a shared link its current key. It does no I/O and reads no clock. See docs/groups.md.
//
// A printed link cannot change, and a former admin knows the seeds of its time. So the admins write a status to a guarded
// mailbox, where a former admin can add records and cannot hide any. A requester uses a key only if it is the only one that
// no status retires.
//
//	status = version 1 || public key (32) || SHA-256(token)[:16] || the token of each earlier epoch (16) || signature (64)
//	token  = HMAC(seed, "link/retirement-token")[:16]
//
// The first epoch's key signs each status. The public key of a closed link is zeros.
package linkstatus

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"slices"

	"hushmarket.example/hush/client/internal/channel"
	"hushmarket.example/hush/client/internal/deniable"
	"hushmarket.example/hush/client/internal/group"
	"hushmarket.example/hush/franking"
	"hushmarket.example/hush/internal/crypto/symmetric"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/onion"
)

const (
	labelKey     = "hush/v1/link/shared-key\x00"
	labelToken   = "hush/v1/link/retirement-token\x00"
	labelGuard   = "hush/v1/link/status-guard\x00"
	labelChannel = "hush/v1/link/status-channel\x00"
	labelStatus  = "hush/v1/link/status\x00"

	version    = 1
	tokenSize  = 16
	headerSize = 1 + 32 + tokenSize
	// MaxRecordCount is the most records that a requester reads. More show a flood by an admin, and close the link.
	MaxRecordCount = 4 * group.MaxLinkEpochCount
	// periodLength lets two mailboxes cover the lifetime of a record.
	periodLength = directory.MessageLifetime / 2
)

// Root is the public part of a shared link's first epoch. The fields are encoded in order.
type Root struct {
	PublicKey  [32]byte
	Commitment onion.GuardCommitment
}

// DeriveKeyPair returns the key to which the requests of the epoch with seed are authenticated and, in its X25519 form, sealed.
func DeriveKeyPair(seed group.LinkSeed) deniable.KeyPair {
	privateSeed := symmetric.ComputeMAC(seed[:], []byte(labelKey))
	return deniable.KeyPair{Seed: privateSeed, Public: franking.DerivePublicKey(privateSeed)}
}

// DeriveGuardSecret returns the secret that a write of the status of link, or of its approvals, needs.
func DeriveGuardSecret(link group.SharedLink) onion.GuardSecret {
	digest := symmetric.ComputeMAC(link.Seeds[0][:], []byte(labelGuard))
	return onion.GuardSecret(digest[:])
}

// DeriveRoot returns what the code of link holds.
func DeriveRoot(link group.SharedLink) Root {
	return Root{DeriveKeyPair(link.Seeds[0]).Public, DeriveGuardSecret(link).ComputeCommitment()}
}

// DeriveChannelKey returns the key of the channel of statuses.
func (r Root) DeriveChannelKey() channel.Key {
	return symmetric.ComputeMAC(r.PublicKey[:], []byte(labelChannel))
}

// FindPeriod returns the period of a status that is written in round.
func FindPeriod(network *directory.Network, round uint64) channel.Period {
	roundCount := max(network.CountRounds(periodLength), 1)
	return channel.Period{FirstRound: round - round%roundCount, LastRound: round - round%roundCount + roundCount - 1}
}

// ListMailboxes returns those that a requester reads in round.
func (r Root) ListMailboxes(network *directory.Network, round uint64) []channel.Mailbox {
	current := channel.Mailbox{
		Key: r.DeriveChannelKey(), Period: FindPeriod(network, round), Guard: channel.Guard{IsGuarded: true, Commitment: r.Commitment},
	}
	if current.Period.FirstRound == 0 {
		return []channel.Mailbox{current}
	}
	previous := current
	previous.Period = FindPeriod(network, current.Period.FirstRound-1)
	return []channel.Mailbox{previous, current}
}

func deriveToken(seed group.LinkSeed) []byte {
	digest := symmetric.ComputeMAC(seed[:], []byte(labelToken))
	return digest[:tokenSize]
}

func commitToken(token []byte) [tokenSize]byte {
	digest := sha256.Sum256(token)
	return [tokenSize]byte(digest[:])
}

// Encode returns the status of link, which is the same for every admin. It is nil for an open link in its first epoch.
func Encode(link group.SharedLink) []byte {
	var publicKey [32]byte
	var commitment [tokenSize]byte
	var tokens []byte
	if epoch := len(link.Seeds) - 1; !link.IsClosed {
		if epoch == 0 {
			return nil
		}
		publicKey, commitment = DeriveKeyPair(link.Seeds[epoch]).Public, commitToken(deriveToken(link.Seeds[epoch]))
		for _, seed := range link.Seeds[:epoch] {
			tokens = append(tokens, deriveToken(seed)...)
		}
	}
	status, root := slices.Concat([]byte{version}, publicKey[:], commitment[:], tokens), DeriveKeyPair(link.Seeds[0])
	return append(status, ed25519.Sign(ed25519.NewKeyFromSeed(root.Seed[:]), append([]byte(labelStatus), status...))...)
}

// ResolveKey returns the link's current key, or false if it is closed. The order and the repetitions of statuses do not matter.
func (r Root) ResolveKey(statuses [][]byte) (publicKey [32]byte, isOpen bool) {
	isRetired, candidates := map[[tokenSize]byte]bool{}, map[[headerSize]byte]bool{}
	for _, status := range statuses {
		size := len(status) - ed25519.SignatureSize
		if size < headerSize || status[0] != version ||
			!ed25519.Verify(r.PublicKey[:], append([]byte(labelStatus), status[:size]...), status[size:]) {
			continue
		}
		candidates[[headerSize]byte(status)] = true
		for token := range slices.Chunk(status[headerSize:size], tokenSize) {
			isRetired[commitToken(token)] = true
		}
	}
	if len(candidates) == 0 {
		return r.PublicKey, true
	}
	var current [][]byte
	for header := range candidates {
		if !isRetired[[tokenSize]byte(header[1+32:])] {
			current = append(current, bytes.Clone(header[1:1+32]))
		}
	}
	if len(current) != 1 || franking.ValidatePublicKey([32]byte(current[0])) != nil {
		return publicKey, false
	}
	return [32]byte(current[0]), true
}
