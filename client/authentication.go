package client

import (
	"crypto/hmac"
	"crypto/sha256"
	"slices"

	"hushmarket.example/hush/client/internal/channel"
	"hushmarket.example/hush/client/internal/deniable"
	"hushmarket.example/hush/client/internal/group"
	"hushmarket.example/hush/client/internal/ratchet"
	"hushmarket.example/hush/franking"
	"hushmarket.example/hush/internal/crypto/symmetric"
	"hushmarket.example/hush/internal/protocol/hushpb"
)

// A hop can change a trailer's sender binding, and a link or a request can claim any member key. So
// a peer proves its member key with a pairwise MAC before anything is shown as from that member.
//
//   - A contact request, and direct messages until the other side has answered, have a MAC between the member keys, with
//     both identity keys as the context.
//   - A group request and a version check have a MAC by the author key and one by the member key, with the link's
//     encryption key and the group ID as the context.
//   - A welcome and a refusal have a MAC, with their channel's key as the context.
//   - An announcement, a change and a departure have an author proof for their channel's version.
//
// A profile or backup of release 1 has no proofs, and is migrated when it is first opened. It trusts its contacts and
// rosters, and the requests, posts and awaited welcomes that were stored until then. Such a request cannot rename or
// replace a group's member.

const (
	labelOwnSeed  = "hush/v1/resend/own-seed\x00"
	seedNonceSize = 16

	// maxAnswerSize is the size at which an answer takes no further text. With the largest text it fits an envelope.
	maxAnswerSize = 8 << 10
	// resentTextOverhead bounds the bytes that a text adds to an answer beside its content.
	resentTextOverhead = 96
	// maxAnswerBacklog is the number of a conversation's unsent envelopes at which its requests go unanswered.
	maxAnswerBacklog = 256
)

// The purposes of a pairwise MAC.
const (
	labelContactContext = "hush/v1/contact/context\x00"
	labelRequestContext = "hush/v1/group/request-context\x00"
	labelWelcomeContext = "hush/v1/group/welcome-context\x00"
)

func (p *profileRecord) getMemberKeyPair() deniable.KeyPair {
	return deniable.KeyPair{Seed: p.MemberSeed, Public: p.MemberKey}
}

func deriveContext(label string, parts ...[]byte) [32]byte {
	return sha256.Sum256(append([]byte(label), slices.Concat(parts...)...))
}

// precedesProofs reports whether envelope was stored while this profile's program required no proofs.
// The mailbox can misstate a round, so the result holds only for content whose trailer verifies.
func (p *profileRecord) precedesProofs(envelope *receivedEnvelope) bool {
	return max(envelope.head.Round, envelope.completionRound) < p.FirstProofRound
}

// appendContactMAC binds this member's identity key, which authenticates the ratchet, to its member key.
func (p *profileRecord) appendContactMAC(contact *contactRecord, encoded []byte) []byte {
	context := deriveContext(labelContactContext, p.Identity.Public[:], contact.IdentityKey[:])
	return deniable.AppendMAC(encoded, p.getMemberKeyPair(), contact.MemberKey, context)
}

func (p *profileRecord) verifyContactMAC(plaintext []byte, memberKey, identityKey [32]byte) bool {
	context := deriveContext(labelContactContext, identityKey[:], p.Identity.Public[:])
	_, ok := deniable.VerifyMAC(plaintext, memberKey, p.getMemberKeyPair(), context)
	return ok
}

// appendRequestMACs proves both keys of a group request to the owner of the link with header.
func (p *profileRecord) appendRequestMACs(encoded []byte, authorKey deniable.KeyPair, header linkHeader, groupID identifier) []byte {
	context := deriveContext(labelRequestContext, header.SealingKey[:], groupID[:])
	return deniable.AppendMAC(deniable.AppendMAC(encoded, authorKey, header.MemberKey, context), p.getMemberKeyPair(), header.MemberKey, context)
}

func (p *profileRecord) verifyRequestMACs(plaintext []byte, link *linkRecord, member group.Member) bool {
	context := deriveContext(labelRequestContext, link.SealingKey.Public[:], link.GroupID[:])
	inner, hasMemberKey := deniable.VerifyMAC(plaintext, member.MemberKey, p.getMemberKeyPair(), context)
	_, hasAuthorKey := deniable.VerifyMAC(inner, member.AuthorKey, p.getMemberKeyPair(), context)
	return hasMemberKey && hasAuthorKey
}

func (p *profileRecord) appendWelcomeMAC(encoded []byte, memberKey [32]byte, welcomeKey channel.Key) []byte {
	return deniable.AppendMAC(encoded, p.getMemberKeyPair(), memberKey, deriveContext(labelWelcomeContext, welcomeKey[:]))
}

// verifyWelcomeMAC requires no MAC only if the request precedes proofs too, because a welcome may have no trailer.
func (p *profileRecord) verifyWelcomeMAC(envelope *receivedEnvelope, joining *joiningRecord) bool {
	_, ok := deniable.VerifyMAC(envelope.data, joining.AdminKey, p.getMemberKeyPair(), deriveContext(labelWelcomeContext, joining.WelcomeKey[:]))
	return ok || joining.RequestRound < p.FirstProofRound && p.precedesProofs(envelope)
}

func (p *profileRecord) proveAuthor(conversation *conversationRecord) []byte {
	g := conversation.Group
	return g.state.ProveAuthor(conversation.ID[:], p.getMemberKeyPair(), g.getAuthorKeyPair().Public)
}

func (p *profileRecord) getParties(contact *contactRecord) ratchet.Parties {
	return ratchet.Parties{Own: p.Identity, Peer: contact.IdentityKey}
}

// computeSeedMAC returns the second half of the seed of a direct text. The first half is random. It lets
// the author, and nobody else, recognize its own text when a contact returns it.
func (p *profileRecord) computeSeedMAC(conversation *conversationRecord, payload *hushpb.Payload) []byte {
	mac := symmetric.ComputeMAC(p.Identity.Private[:], []byte(labelOwnSeed), conversation.ID[:], payload.Seed[:seedNonceSize],
		encodeUint64(uint64(len(payload.ReplyTo))), payload.ReplyTo, payload.Content)
	return mac[:franking.SeedSize-seedNonceSize]
}

// stampSeed makes the seed of payload, which is otherwise complete, one that isOwnSeed recognizes.
func (p *profileRecord) stampSeed(conversation *conversationRecord, payload *hushpb.Payload) {
	copy(payload.Seed[seedNonceSize:], p.computeSeedMAC(conversation, payload))
}

func (p *profileRecord) isOwnSeed(conversation *conversationRecord, payload *hushpb.Payload) bool {
	return len(payload.Seed) == franking.SeedSize && hmac.Equal(payload.Seed[seedNonceSize:], p.computeSeedMAC(conversation, payload))
}
