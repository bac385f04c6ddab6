package authentication

import (
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"crypto/subtle"
	"slices"

	"hushmarket.example/hush/client/internal/channel"
	"hushmarket.example/hush/client/internal/deniable"
	"hushmarket.example/hush/client/internal/group"
	"hushmarket.example/hush/client/internal/ratchet"
	"hushmarket.example/hush/client/internal/schema"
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
//     encryption key and the group ID as the context. Those to a shared link are to its key, so any of its admins can forge them.
//   - A welcome and a refusal have a MAC, with their channel's key as the context.
//   - An announcement, a change and a departure have an author proof for their channel's version.
//
// A profile or backup of release 1 has no proofs, and is migrated when it is first opened. It trusts its contacts and
// rosters, and the requests, posts and awaited welcomes that were stored until then. Such a request cannot rename or
// replace a group's member.

const (
	labelOwnSeed  = "hush/v1/resend/own-seed\x00"
	seedNonceSize = 16

	// MaxAnswerSize is the size at which an answer takes no further text. With the largest text it fits an envelope.
	MaxAnswerSize = 8 << 10
	// ResentTextOverhead bounds the bytes that a text adds to an answer beside its content.
	ResentTextOverhead = 96
	// MaxAnswerBacklog is the number of a conversation's unsent envelopes at which its requests go unanswered.
	MaxAnswerBacklog = 256
)

// The purposes of a pairwise MAC.
const (
	labelContactContext = "hush/v1/contact/context\x00"
	labelRequestContext = "hush/v1/group/request-context\x00"
	labelSnapshotMask   = "hush/v1/group/snapshot-mask\x00"
	labelWelcomeContext = "hush/v1/group/welcome-context\x00"
)

func GetMemberKeyPair(p *schema.Profile) deniable.KeyPair {
	return deniable.KeyPair{Seed: p.MemberSeed, Public: p.MemberKey}
}

func DeriveContext(label string, parts ...[]byte) [32]byte {
	return sha256.Sum256(append([]byte(label), slices.Concat(parts...)...))
}

// PrecedesProofs reports whether envelope was stored while this profile's program required no proofs.
// The mailbox can misstate a round, so the result holds only for content whose trailer verifies.
func PrecedesProofs(p *schema.Profile, envelope *schema.ReceivedEnvelope) bool {
	return max(envelope.Head.Round, envelope.CompletionRound) < p.FirstProofRound
}

// AppendContactMAC binds this member's identity key, which authenticates the ratchet, to its member key.
func AppendContactMAC(p *schema.Profile, contact *schema.Contact, encoded []byte) []byte {
	context := DeriveContext(labelContactContext, p.Identity.Public[:], contact.IdentityKey[:])
	return deniable.AppendMAC(encoded, GetMemberKeyPair(p), contact.MemberKey, context)
}

func VerifyContactMAC(p *schema.Profile, plaintext []byte, memberKey, identityKey [32]byte) bool {
	context := DeriveContext(labelContactContext, identityKey[:], p.Identity.Public[:])
	_, ok := deniable.VerifyMAC(plaintext, memberKey, GetMemberKeyPair(p), context)
	return ok
}

// AppendRequestMACs proves both keys of a group request to the owner of the link with header.
func AppendRequestMACs(p *schema.Profile, encoded []byte, authorKey deniable.KeyPair, header schema.LinkHeader, groupID schema.ID) []byte {
	context := DeriveContext(labelRequestContext, header.SealingKey[:], groupID[:])
	return deniable.AppendMAC(deniable.AppendMAC(encoded, authorKey, header.MemberKey, context),
		GetMemberKeyPair(p), header.MemberKey, context)
}

func VerifyRequestMACs(p *schema.Profile, plaintext []byte, link *schema.Link, member group.Member) bool {
	context := DeriveContext(labelRequestContext, link.SealingKey.Public[:], link.GroupID[:])
	owner := GetMemberKeyPair(p)
	if link.Shared != nil {
		owner = link.Shared.GetKeyPair()
	}
	inner, hasMemberKey := deniable.VerifyMAC(plaintext, member.MemberKey, owner, context)
	_, hasAuthorKey := deniable.VerifyMAC(inner, member.AuthorKey, owner, context)
	return hasMemberKey && hasAuthorKey
}

func AppendWelcomeMAC(p *schema.Profile, encoded []byte, memberKey [32]byte, welcomeKey channel.Key) []byte {
	return deniable.AppendMAC(encoded, GetMemberKeyPair(p), memberKey, DeriveContext(labelWelcomeContext, welcomeKey[:]))
}

// MaskSnapshotKey masks or unmasks the snapshot key of welcome, which answers a request to a shared link. peerKey is the other
// side's member key. An admin who has read the request, and has since been removed, can read the welcome's channel.
func MaskSnapshotKey(p *schema.Profile, welcome *hushpb.GroupWelcome, peerKey [32]byte, welcomeKey channel.Key) {
	mask, ok := deniable.DeriveKey(GetMemberKeyPair(p), peerKey,
		DeriveContext(labelSnapshotMask, welcomeKey[:], schema.EncodeUint64(welcome.Round)))
	if !ok {
		rand.Read(mask[:])
	}
	subtle.XORBytes(mask[:], mask[:], welcome.SnapshotKey)
	welcome.SnapshotKey = mask[:]
}

// VerifyWelcomeMAC requires no MAC only if the request precedes proofs too, because a welcome may have no trailer.
func VerifyWelcomeMAC(p *schema.Profile, envelope *schema.ReceivedEnvelope, joining *schema.Joining) bool {
	_, ok := deniable.VerifyMAC(envelope.Data, joining.AdminKey, GetMemberKeyPair(p),
		DeriveContext(labelWelcomeContext, joining.WelcomeKey[:]))
	return ok || joining.RequestRound < p.FirstProofRound && PrecedesProofs(p, envelope)
}

func ProveAuthor(p *schema.Profile, conversation *schema.Conversation) []byte {
	g := conversation.Group
	return g.State.ProveAuthor(conversation.ID[:], GetMemberKeyPair(p), g.GetAuthorKeyPair().Public)
}

func GetParties(p *schema.Profile, contact *schema.Contact) ratchet.Parties {
	return ratchet.Parties{Own: p.Identity, Peer: contact.IdentityKey}
}

// computeSeedMAC returns the second half of the seed of a direct text. The first half is random. It lets
// the author, and nobody else, recognize its own text when a contact returns it.
func computeSeedMAC(p *schema.Profile, conversation *schema.Conversation, payload *hushpb.Payload) []byte {
	reference := payload.ReplyTo
	if content, _ := franking.ParseContent(payload.Content); content.Kind.IsAction() {
		reference = slices.Concat(payload.TargetAuthor, payload.TargetId, schema.EncodeUint64(uint64(payload.Option)))
	}
	mac := symmetric.ComputeMAC(p.Identity.Private[:], []byte(labelOwnSeed), conversation.ID[:], payload.Seed[:seedNonceSize],
		schema.EncodeUint64(uint64(len(reference))), reference, payload.Content)
	return mac[:franking.SeedSize-seedNonceSize]
}

// StampSeed makes the seed of payload, which is otherwise complete, one that IsOwnSeed recognizes.
func StampSeed(p *schema.Profile, conversation *schema.Conversation, payload *hushpb.Payload) {
	copy(payload.Seed[seedNonceSize:], computeSeedMAC(p, conversation, payload))
}

func IsOwnSeed(p *schema.Profile, conversation *schema.Conversation, payload *hushpb.Payload) bool {
	return len(payload.Seed) == franking.SeedSize && hmac.Equal(payload.Seed[seedNonceSize:], computeSeedMAC(p, conversation, payload))
}
