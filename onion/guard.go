package onion

import (
	"bytes"
	"crypto/sha256"
	"slices"
)

// Whoever can read an ordinary mailbox can write to it, and can leave the write out of every index. A guarded
// mailbox takes a write only with the preimage of its address, and always lists it in the broadcast index:
//
//	commitment = SHA-256("guard/commitment" || secret)[:16]
//	address    = SHA-256("guard/address" || commitment || salt)[:24] || "hushgrd1"
//
// A reader needs the commitment and the salt. A write has BucketGuarded, and secret || salt as its Address.

const (
	labelGuardCommitment = "hush/v1/guard/commitment\x00"
	labelGuardAddress    = "hush/v1/guard/address\x00"
	// guardedSuffix is at the end because the first bytes of an address select its shard.
	guardedSuffix = "hushgrd1"
)

// GuardSecret is the right to write to the guarded mailboxes with its commitment. The exit sees it in each write.
type GuardSecret [16]byte

// GuardCommitment identifies a GuardSecret.
type GuardCommitment [16]byte

// GuardSalt selects one of the mailboxes of a GuardSecret.
type GuardSalt [16]byte

// ComputeCommitment returns the commitment to s.
func (s GuardSecret) ComputeCommitment() GuardCommitment {
	digest := sha256.Sum256(append([]byte(labelGuardCommitment), s[:]...))
	return GuardCommitment(digest[:])
}

// BuildPreimage returns the Address of a write with BucketGuarded.
func (s GuardSecret) BuildPreimage(salt GuardSalt) [AddressSize]byte {
	return [AddressSize]byte(append(s[:], salt[:]...))
}

// DeriveAddress returns the address that reads and queries name.
func (c GuardCommitment) DeriveAddress(salt GuardSalt) [AddressSize]byte {
	address := sha256.Sum256(slices.Concat([]byte(labelGuardAddress), c[:], salt[:]))
	copy(address[AddressSize-len(guardedSuffix):], guardedSuffix)
	return address
}

// ResolveGuard is the exit's step between a member's operation and the mailbox tier. It turns a write with
// BucketGuarded into a broadcast write to its guarded address, and any other write to such an address into a no-op.
// Every chunk is stored at a guarded address.
func (o Operation) ResolveGuard() Operation {
	resolveAddress := func() [AddressSize]byte {
		return GuardSecret(o.Address[:]).ComputeCommitment().DeriveAddress(GuardSalt(o.Address[len(GuardSecret{}):]))
	}
	switch {
	case o.Kind == OperationStoreChunk:
		o.Address = resolveAddress()
	case o.Kind != OperationWrite:
	case o.Bucket == BucketGuarded:
		o.Address, o.Bucket = resolveAddress(), BucketBroadcast
	case bytes.HasSuffix(o.Address[:], []byte(guardedSuffix)):
		return Operation{}
	}
	return o
}
