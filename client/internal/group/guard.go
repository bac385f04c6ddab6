package group

import (
	"crypto/rand"
	"slices"

	"hushmarket.example/hush/client/internal/channel"
	"hushmarket.example/hush/internal/crypto/symmetric"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/onion"
)

// A version's changes have a channel that only its admins can write, so no member can put records ahead of a
// change. The guard is the commitment to that channel's secret || an X25519 key || the secret, wrapped for each admin.
// A change that keeps the admins and removes nobody keeps the guard, and the next addresses follow from the previous ones.
// A version from profile format 1 has no guard, and its changes are among its posts.

const (
	labelChangeKey  = "hush/v1/group/change-key\x00"
	commitmentSize  = len(onion.GuardCommitment{})
	guardHeaderSize = commitmentSize + 32
)

func listAdmins(roster []Member) []Member {
	return slices.DeleteFunc(slices.Clone(roster), func(member Member) bool { return !member.IsAdmin })
}

func generateGuard(roster []Member) []byte {
	var secret onion.GuardSecret
	rand.Read(secret[:])
	commitment := secret.ComputeCommitment()
	ephemeralKey, wrappedSecrets := wrapSecret(secret[:], listAdmins(roster))
	return slices.Concat(commitment[:], ephemeralKey, wrappedSecrets)
}

func isGuardValid(guard []byte, roster []Member) bool {
	return len(guard) == guardHeaderSize+len(listAdmins(roster))*secretSize && onion.GuardCommitment(guard) != onion.GuardCommitment{}
}

// IsGuarded reports whether the version's changes have a channel of their own.
func (s *State) IsGuarded() bool { return len(s.guard) > 0 }

// GetChangeKey returns the key of the channel that carries the version's changes.
func (s *State) GetChangeKey() channel.Key {
	if !s.IsGuarded() {
		return s.Key
	}
	s.changeKeyOnce.Do(func() { s.changeKey = symmetric.ComputeMAC(s.Key[:], []byte(labelChangeKey)) })
	return s.changeKey
}

// FindGuard returns the address form of the version's channel with key, which is Key or the change key.
func (s *State) FindGuard(key channel.Key) channel.Guard {
	if !s.IsGuarded() || key == s.Key {
		return channel.Guard{IsGuarded: s.IsGuarded()}
	}
	return channel.Guard{IsGuarded: true, Commitment: onion.GuardCommitment(s.guard), AddressKey: s.addressKey}
}

// canKeepGuard reports whether everyone who knows the addresses of the version's changes, or their secret, may know the next one's.
func (s *State) canKeepGuard(nextRoster []Member, removedKeys [][]byte) bool {
	return s.IsGuarded() && len(removedKeys) == 0 && slices.Equal(listAdmins(s.Roster), listAdmins(nextRoster))
}

// applyGuard gives next, which change makes of s, its guard.
func (s *State) applyGuard(next *State, change *hushpb.GroupChange) (ok bool) {
	if next.guard = change.Guard; !change.KeepsGuard {
		return !s.IsGuarded() && len(change.Guard) == 0 || isGuardValid(change.Guard, next.Roster)
	}
	changes := channel.Mailbox{Key: s.GetChangeKey(), Guard: s.FindGuard(s.GetChangeKey())}
	next.guard, next.addressKey = s.guard, changes.DeriveNextGuard().AddressKey
	return s.canKeepGuard(next.Roster, change.RemovedMemberKeys)
}

// UnwrapSecret returns the secret of a guarded version's change channel. It fails unless the member is an admin
// for whom the version's author wrapped that secret.
func (s *State) UnwrapSecret(memberKey, authorSeed [32]byte) (_ onion.GuardSecret, ok bool) {
	admins := listAdmins(s.Roster)
	index := findIndex(admins, memberKey)
	if index < 0 || !s.IsGuarded() {
		return onion.GuardSecret{}, false
	}
	secret := onion.GuardSecret(unwrapSecret(s.guard[commitmentSize:guardHeaderSize], s.guard[guardHeaderSize:], admins, index, authorSeed))
	return secret, secret.ComputeCommitment() == onion.GuardCommitment(s.guard)
}
