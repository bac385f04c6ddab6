package group

import (
	"bytes"
	"cmp"
	"crypto/rand"
	"crypto/subtle"
	"errors"
	"slices"

	"hushmarket.example/hush/client/internal/channel"
	"hushmarket.example/hush/client/internal/deniable"
	"hushmarket.example/hush/franking"
	"hushmarket.example/hush/internal/crypto/curvebatch"
	"hushmarket.example/hush/internal/crypto/symmetric"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/onion"
)

const secretSize = 16

// ErrRemoved means that a valid change removes the member who applies it.
var ErrRemoved = errors.New("group: the change removes this member")

// BuildChange returns the change that removes the members with removedKeys, then adds or updates
// updated, and sets the announcement-only flag.
func (s *State) BuildChange(updated []Member, removedKeys [][32]byte, isAnnouncementOnly bool) (*hushpb.GroupChange, error) {
	change := &hushpb.GroupChange{BaseVersion: s.Version, IsAnnouncementOnly: isAnnouncementOnly, Roster: encodeRoster(updated)}
	change.BaseId = s.deriveBaseID()
	for _, memberKey := range removedKeys {
		change.RemovedMemberKeys = append(change.RemovedMemberKeys, memberKey[:])
	}
	roster, err := updateRoster(s.Roster, change.Roster, change.RemovedMemberKeys)
	if err != nil {
		return nil, err
	}
	plan := s.planSubgroups(roster, change.RemovedMemberKeys)
	if change.KeepsGuard = s.canKeepGuard(roster, change.RemovedMemberKeys); !change.KeepsGuard {
		change.Guard = generateGuard(roster)
	}
	if change.Subgroups = createSubgroups(plan); len(removedKeys) > 0 {
		subgroups, _ := mergeSubgroups(plan, change.Subgroups, [32]byte{})
		secret := make([]byte, secretSize)
		rand.Read(secret)
		change.EphemeralKey, change.WrappedSecrets = wrapSecret(secret, listRecipients(roster, subgroups))
	}
	return change, nil
}

// ApplyChange returns the next version, as the member with memberKey and authorSeed computes it.
// envelope is the post that carried change, and author its verified author. With ErrRemoved, the result has no Key.
func (s *State) ApplyChange(author Member, change *hushpb.GroupChange, envelope []byte, memberKey, authorSeed [32]byte) (*State, error) {
	if !author.IsAdmin || change.BaseVersion != s.Version || len(change.BaseId) > 0 && !bytes.Equal(change.BaseId, s.deriveBaseID()) {
		return nil, ErrInvalid
	}
	roster, err := updateRoster(s.Roster, change.Roster, change.RemovedMemberKeys)
	if err != nil {
		return nil, ErrInvalid
	}
	subgroups, ok := mergeSubgroups(s.planSubgroups(roster, change.RemovedMemberKeys), change.Subgroups, author.AuthorKey)
	hasRemoval, recipients := len(change.RemovedMemberKeys) > 0, listRecipients(roster, subgroups)
	if !ok || hasRemoval && (len(change.EphemeralKey) != 32 || len(change.WrappedSecrets) != len(recipients)*secretSize) {
		return nil, ErrInvalid
	}
	next := &State{Version: s.Version + 1, IsAnnouncementOnly: change.IsAnnouncementOnly, Roster: roster, Pins: s.Pins}
	if change.Pins != nil {
		if next.Pins, ok = parsePins(change.Pins); !ok {
			return nil, ErrInvalid
		}
	}
	if !s.applyGuard(next, change) || !s.applyLinks(next, author, change) {
		return nil, ErrInvalid
	}
	if next.TimerSeconds = *cmp.Or(change.TimerSeconds, &s.TimerSeconds); !isTimerValid(next.TimerSeconds) {
		return nil, ErrInvalid
	}
	next.subgroups = subgroups
	ownIndex := findIndex(roster, memberKey)
	if ownIndex < 0 || roster[ownIndex].AuthorKey != franking.DerivePublicKey(authorSeed) {
		return next, ErrRemoved
	}
	secret := make([]byte, secretSize)
	if hasRemoval {
		index, seed := findRecipient(roster, subgroups, ownIndex, authorSeed)
		next.hasWrongKey = index < len(subgroups) && franking.DerivePublicKey(seed) != recipients[index].AuthorKey
		secret = unwrapSecret(change.EphemeralKey, change.WrappedSecrets, recipients, index, seed)
	}
	next.Key = deriveNextKey(s.Key, secret, envelope)
	return next, nil
}

// deriveBaseID keeps a member from replaying an admin's change on another branch.
func (s *State) deriveBaseID() []byte {
	digest := symmetric.ComputeMAC(s.Key[:], []byte(labelBaseID))
	return digest[:8]
}

func deriveNextKey(key channel.Key, secret, envelope []byte) channel.Key {
	return symmetric.ComputeMAC(key[:], []byte(labelNextKey), secret, envelope)
}

// wrapSecret encrypts secret for each of recipients.
func wrapSecret(secret []byte, recipients []Member) (ephemeralKey, wrappedSecrets []byte) {
	ephemeralPrivate, ephemeralPublic := onion.GenerateKey()
	points, sharedKeys := make([][32]byte, len(recipients)), make([][32]byte, len(recipients))
	for i, member := range recipients {
		points[i] = deniable.ConvertPublicKey(member.AuthorKey)
	}
	curvebatch.X25519(sharedKeys, slices.Repeat([][32]byte{ephemeralPrivate}, len(recipients)), points)
	for i, member := range recipients {
		wrappedSecrets = append(wrappedSecrets, maskSecret(secret, sharedKeys[i], ephemeralPublic[:], member)...)
	}
	return ephemeralPublic[:], wrappedSecrets
}

// unwrapSecret is the inverse of wrapSecret for recipients[index], whose author key has the seed authorSeed.
func unwrapSecret(ephemeralKey, wrappedSecrets []byte, recipients []Member, index int, authorSeed [32]byte) []byte {
	sharedKeys := make([][32]byte, 1)
	curvebatch.X25519(sharedKeys, [][32]byte{deniable.DeriveExchangeKey(authorSeed)}, [][32]byte{[32]byte(ephemeralKey)})
	return maskSecret(wrappedSecrets[index*secretSize:][:secretSize], sharedKeys[0], ephemeralKey, recipients[index])
}

// maskSecret wraps or unwraps secret for member. The admin's signature authenticates the result.
func maskSecret(secret []byte, sharedKey [32]byte, ephemeralKey []byte, member Member) []byte {
	mask := symmetric.ComputeMAC(sharedKey[:], []byte(labelWrap), ephemeralKey, member.AuthorKey[:])
	subtle.XORBytes(mask[:], mask[:], secret)
	return mask[:secretSize]
}

func buildRemovalFilter(removedKeys [][]byte) func(Member) bool {
	isRemoved := map[string]bool{}
	for _, memberKey := range removedKeys {
		isRemoved[string(memberKey)] = true
	}
	return func(member Member) bool { return isRemoved[string(member.MemberKey[:])] }
}

// updateRoster returns roster without removedKeys, and then with the encoded entries added or updated.
// An entry cannot replace an author key, whose holder would keep the group key: that takes a removal.
func updateRoster(roster []Member, entries []byte, removedKeys [][]byte) ([]Member, error) {
	if len(entries)%rosterEntrySize != 0 || len(entries) > MaxSize*rosterEntrySize {
		return nil, ErrInvalid
	}
	roster = slices.DeleteFunc(slices.Clone(roster), buildRemovalFilter(removedKeys))
	for entry := range slices.Chunk(entries, rosterEntrySize) {
		member := Member{MemberKey: [32]byte(entry), AuthorKey: [32]byte(entry[32:]), IsAdmin: entry[64] != 0}
		switch index := findIndex(roster, member.MemberKey); {
		case index < 0 && franking.ValidatePublicKey(member.AuthorKey) == nil:
			roster = append(roster, member)
		case index >= 0 && roster[index].AuthorKey == member.AuthorKey:
			roster[index] = member
		default:
			return nil, ErrInvalid
		}
	}
	if len(roster) > MaxSize || !slices.ContainsFunc(roster, func(member Member) bool { return member.IsAdmin }) {
		return nil, ErrInvalid
	}
	return roster, nil
}
