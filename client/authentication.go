package client

import (
	"crypto/sha256"
	"slices"

	"hushmarket.example/hush/client/internal/channel"
	"hushmarket.example/hush/client/internal/deniable"
	"hushmarket.example/hush/client/internal/group"
	"hushmarket.example/hush/franking"
)

// A hop can change a trailer's sender binding, and a link or a request can claim any member key. So
// a peer proves its member key with a pairwise MAC before anything is shown as from that member.

// The purposes of a pairwise MAC.
const (
	labelContactContext = "hush/v1/contact/context\x00"
	labelRequestContext = "hush/v1/group/request-context\x00"
	labelWelcomeContext = "hush/v1/group/welcome-context\x00"
)

func (c *Client) getMemberKeyPair() deniable.KeyPair {
	return deniable.KeyPair{Seed: c.profile.MemberSeed, Public: c.profile.MemberKey}
}

func (g *groupRecord) getAuthorKeyPair() deniable.KeyPair {
	return deniable.KeyPair{Seed: g.AuthorSeed, Public: franking.DerivePublicKey(g.AuthorSeed)}
}

func deriveContext(label string, parts ...[]byte) [32]byte {
	return sha256.Sum256(append([]byte(label), slices.Concat(parts...)...))
}

// precedesProofs reports whether envelope was stored while this profile's program required no proofs.
// The mailbox can misstate a round, so the result holds only for content whose trailer verifies.
func (c *Client) precedesProofs(envelope *receivedEnvelope) bool {
	return max(envelope.head.Round, envelope.completionRound) < c.profile.FirstProofRound
}

// appendContactMAC binds this member's identity key, which authenticates the ratchet, to its member key.
func (c *Client) appendContactMAC(contact *contactRecord, encoded []byte) []byte {
	context := deriveContext(labelContactContext, c.profile.Identity.Public[:], contact.IdentityKey[:])
	return deniable.AppendMAC(encoded, c.getMemberKeyPair(), contact.MemberKey, context)
}

func (c *Client) verifyContactMAC(plaintext []byte, memberKey, identityKey [32]byte) bool {
	context := deriveContext(labelContactContext, identityKey[:], c.profile.Identity.Public[:])
	_, ok := deniable.VerifyMAC(plaintext, memberKey, c.getMemberKeyPair(), context)
	return ok
}

// appendRequestMACs proves both keys of a group request to the owner of the link with header.
func (c *Client) appendRequestMACs(encoded []byte, authorKey deniable.KeyPair, header linkHeader, groupID identifier) []byte {
	context := deriveContext(labelRequestContext, header.SealingKey[:], groupID[:])
	return deniable.AppendMAC(deniable.AppendMAC(encoded, authorKey, header.MemberKey, context), c.getMemberKeyPair(), header.MemberKey, context)
}

func (c *Client) verifyRequestMACs(plaintext []byte, link *linkRecord, member group.Member) bool {
	context := deriveContext(labelRequestContext, link.SealingKey.Public[:], link.GroupID[:])
	inner, hasMemberKey := deniable.VerifyMAC(plaintext, member.MemberKey, c.getMemberKeyPair(), context)
	_, hasAuthorKey := deniable.VerifyMAC(inner, member.AuthorKey, c.getMemberKeyPair(), context)
	return hasMemberKey && hasAuthorKey
}

func (c *Client) appendWelcomeMAC(encoded []byte, memberKey [32]byte, welcomeKey channel.Key) []byte {
	return deniable.AppendMAC(encoded, c.getMemberKeyPair(), memberKey, deriveContext(labelWelcomeContext, welcomeKey[:]))
}

// verifyWelcomeMAC requires no MAC only if the request precedes proofs too, because a welcome may have no trailer.
func (c *Client) verifyWelcomeMAC(envelope *receivedEnvelope, joining *joiningRecord) bool {
	_, ok := deniable.VerifyMAC(envelope.data, joining.AdminKey, c.getMemberKeyPair(), deriveContext(labelWelcomeContext, joining.WelcomeKey[:]))
	return ok || joining.RequestRound < c.profile.FirstProofRound && c.precedesProofs(envelope)
}
