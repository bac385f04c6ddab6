package group

import (
	"bytes"
	"crypto/rand"
	"slices"

	"hushmarket.example/hush/internal/crypto/symmetric"
	"hushmarket.example/hush/internal/protocol/hushpb"
)

// A version holds the group's shared links, sealed for its admins:
//
//	sealed links = an X25519 key || a secret, wrapped for each admin || SIV(HMAC(secret, "group/links"), SharedLinks)
const (
	labelLinks = "hush/v1/group/links\x00"
	// MaxLinkCount is the most shared links of a group. Closed ones give way to new ones.
	MaxLinkCount = 8
	// MaxLinkEpochCount is the most keys of a link, whose status must fit a record.
	MaxLinkEpochCount   = 16
	maxEncodedLinksSize = MaxLinkCount * (MaxLinkEpochCount*len(LinkSeed{}) + 64)
)

// LinkSeed is the secret of one epoch of a shared link.
type LinkSeed [16]byte

// SharedLink is a link whose requests every admin reads.
type SharedLink struct {
	// Seeds has one element for each epoch, and is never empty. The first identifies the link.
	Seeds        []LinkSeed
	CreatedRound uint64
	// AdmittedCount members have been added without approval. It stays within AdmissionLimit.
	AdmissionLimit, AdmittedCount uint32 `cbor:",omitzero"`
	IsClosed                      bool   `cbor:",omitzero"`
}

// GenerateLinkSeed returns a random seed.
func GenerateLinkSeed() (seed LinkSeed) {
	rand.Read(seed[:])
	return seed
}

// FindLink returns the element of links with the first seed root, or nil.
func FindLink(links []SharedLink, root LinkSeed) *SharedLink {
	if index := slices.IndexFunc(links, func(link SharedLink) bool { return link.Seeds[0] == root }); index >= 0 {
		return &links[index]
	}
	return nil
}

// MergeLink adds link to links, or closes the element that link closes. It fails if MaxLinkCount links are open.
func MergeLink(links []SharedLink, link SharedLink) (_ []SharedLink, ok bool) {
	if known := FindLink(links, link.Seeds[0]); known != nil {
		known.IsClosed = known.IsClosed || link.IsClosed
		return links, true
	}
	if len(links) == MaxLinkCount {
		index := slices.IndexFunc(links, func(other SharedLink) bool { return other.IsClosed })
		if index < 0 {
			return links, link.IsClosed
		}
		links = slices.Delete(links, index, index+1)
	}
	return append(links, link), true
}

// NeedsChange reports whether the version lacks a guard, or a former admin knows the current seeds of its links.
func (s *State) NeedsChange() bool { return !s.IsGuarded() || s.hasStaleLinks }

// AttachLinks seals links for the admins that follow change, a result of BuildChange by author. If a former admin would
// know their seeds, and author stays an admin, each open link gets a new epoch, or is closed after its last.
func (s *State) AttachLinks(change *hushpb.GroupChange, links []SharedLink, author Member) {
	roster, _ := updateRoster(s.Roster, change.Roster, change.RemovedMemberKeys) // BuildChange has accepted it.
	admins, encoded := listAdmins(roster), new(hushpb.SharedLinks)
	change.RotatesLinks = (s.hasStaleLinks || s.losesAdmin(admins)) && containsMember(admins, author)
	for _, link := range links {
		if change.RotatesLinks && !link.IsClosed {
			if link.IsClosed = len(link.Seeds) == MaxLinkEpochCount; !link.IsClosed {
				link.Seeds = append(slices.Clip(link.Seeds), GenerateLinkSeed())
			}
		}
		entry := &hushpb.SharedLink{
			CreatedRound: link.CreatedRound, AdmissionLimit: link.AdmissionLimit, AdmittedCount: link.AdmittedCount, IsClosed: link.IsClosed,
		}
		for _, seed := range link.Seeds {
			entry.Seeds = append(entry.Seeds, seed[:]...)
		}
		encoded.Links = append(encoded.Links, entry)
	}
	secret, sealed := GenerateLinkSeed(), append(make([]byte, symmetric.Overhead), hushpb.Marshal(encoded)...)
	symmetric.Seal(symmetric.ComputeMAC(secret[:], []byte(labelLinks)), nil, sealed)
	ephemeralKey, wrappedSecrets := wrapSecret(secret[:], admins)
	change.SealedLinks = slices.Concat(ephemeralKey, wrappedSecrets, sealed)
}

// NeedsLinks reports whether change, a result of BuildChange, would drop the version's links, or leave them stale, without AttachLinks.
func (s *State) NeedsLinks(change *hushpb.GroupChange) bool {
	roster, _ := updateRoster(s.Roster, change.Roster, change.RemovedMemberKeys)
	return len(s.sealedLinks) > 0 && (s.hasStaleLinks || !slices.Equal(listAdmins(roster), listAdmins(s.Roster)))
}

func containsMember(members []Member, member Member) bool {
	return slices.ContainsFunc(members, func(other Member) bool { return other.AuthorKey == member.AuthorKey })
}

func (s *State) losesAdmin(nextAdmins []Member) bool {
	return slices.ContainsFunc(listAdmins(s.Roster), func(admin Member) bool { return !containsMember(nextAdmins, admin) })
}

// applyLinks gives next, which the change of author makes of s, its links. Every member computes whether they are stale, so an
// admin who gives up its role cannot hide that.
func (s *State) applyLinks(next *State, author Member, change *hushpb.GroupChange) (ok bool) {
	admins := listAdmins(next.Roster)
	if next.sealedLinks = change.SealedLinks; len(change.SealedLinks) == 0 && slices.Equal(admins, listAdmins(s.Roster)) {
		next.sealedLinks = s.sealedLinks
	}
	isRotated := len(change.SealedLinks) > 0 && change.RotatesLinks && containsMember(admins, author)
	next.hasStaleLinks = len(next.sealedLinks) > 0 && (s.hasStaleLinks || s.losesAdmin(admins)) && !isRotated
	return areSealedLinksValid(next.sealedLinks, next.Roster)
}

func areSealedLinksValid(sealed []byte, roster []Member) bool {
	size := len(sealed) - 32 - len(listAdmins(roster))*secretSize - symmetric.Overhead
	return len(sealed) == 0 || 0 <= size && size <= maxEncodedLinksSize
}

// OpenLinks returns a new slice. It is empty unless the member is an admin for whom the version's links were sealed.
func (s *State) OpenLinks(memberKey, authorSeed [32]byte) []SharedLink {
	if len(s.sealedLinks) == 0 {
		return nil
	}
	admins := listAdmins(s.Roster)
	index := findIndex(admins, memberKey)
	if index < 0 {
		return nil
	}
	secret := unwrapSecret(s.sealedLinks[:32], s.sealedLinks[32:], admins, index, authorSeed)
	encoded, _ := symmetric.Open(symmetric.ComputeMAC(secret, []byte(labelLinks)), nil, bytes.Clone(s.sealedLinks[32+len(admins)*secretSize:]))
	return parseLinks(encoded)
}

// parseLinks omits the malformed links.
func parseLinks(encoded []byte) (links []SharedLink) {
	parsed, _ := hushpb.Unmarshal[hushpb.SharedLinks](encoded)
	for _, entry := range parsed.GetLinks() {
		epochCount := len(entry.Seeds) / len(LinkSeed{})
		if epochCount == 0 || epochCount > MaxLinkEpochCount || len(links) == MaxLinkCount || FindLink(links, LinkSeed(entry.Seeds)) != nil {
			continue
		}
		link := SharedLink{
			CreatedRound: entry.CreatedRound, AdmissionLimit: entry.AdmissionLimit, AdmittedCount: entry.AdmittedCount, IsClosed: entry.IsClosed,
		}
		for epoch := range epochCount {
			link.Seeds = append(link.Seeds, LinkSeed(entry.Seeds[epoch*len(LinkSeed{}):]))
		}
		links = append(links, link)
	}
	return links
}
