package group

import (
	"slices"

	"hushmarket.example/hush/client/internal/deniable"
)

const labelAuthor = "hush/v1/group/author\x00"

// Role is what one version allows an author to do. Each role includes the lower ones.
type Role int

// The roles.
const (
	RoleNone Role = iota
	// RoleReader is that of a member of an announcement-only group.
	RoleReader
	RolePoster
	RoleAdmin
)

// FindRole returns the role of the roster entry with both keys of author.
func (s *State) FindRole(author Member) Role {
	switch member, isInRoster := s.FindMember(author.MemberKey); {
	case !isInRoster || member.AuthorKey != author.AuthorKey:
		return RoleNone
	case member.IsAdmin:
		return RoleAdmin
	case s.IsAnnouncementOnly:
		return RoleReader
	}
	return RolePoster
}

// ProveAuthor returns a proof, to the members of s only, that authorKey is that of memberKey's holder.
func (s *State) ProveAuthor(groupID []byte, memberKey deniable.KeyPair, authorKey [32]byte) []byte {
	return s.getAudience().Prove(memberKey, encodeAuthorStatement(groupID, authorKey))
}

// VerifyAuthor checks the result of ProveAuthor. It convinces a member whose own author key is in the roster.
func (s *State) VerifyAuthor(groupID []byte, author Member, proof []byte) bool {
	return len(proof) > 0 && s.getAudience().Verify(author.MemberKey, encodeAuthorStatement(groupID, author.AuthorKey), proof)
}

func encodeAuthorStatement(groupID []byte, authorKey [32]byte) []byte {
	return slices.Concat([]byte(labelAuthor), groupID, authorKey[:])
}

func (s *State) getAudience() *deniable.Audience {
	s.audienceOnce.Do(func() {
		keys := make([][32]byte, len(s.Roster))
		for i, member := range s.Roster {
			keys[i] = member.AuthorKey
		}
		var err error
		if s.audience, err = deniable.NewAudience(keys); err != nil {
			panic(err) // updateRoster validates every author key.
		}
	})
	return s.audience
}
