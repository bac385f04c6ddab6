package group

import (
	"bytes"
	"slices"

	"hushmarket.example/hush/internal/protocol/hushpb"
)

// FindHeir returns the first member of the roster who is not in departedKeys, if every admin is.
func (s *State) FindHeir(departedKeys [][32]byte) (_ Member, isFound bool) {
	remaining := slices.DeleteFunc(slices.Clone(s.Roster), func(member Member) bool { return slices.Contains(departedKeys, member.MemberKey) })
	if len(remaining) == 0 || len(listAdmins(remaining)) > 0 {
		return Member{}, false
	}
	return remaining[0], true
}

// IsSuccession reports whether change only removes departedKeys and promotes author, who is then the heir.
func (s *State) IsSuccession(author Member, change *hushpb.GroupChange, departedKeys [][32]byte) bool {
	heir, isFound := s.FindHeir(departedKeys)
	promoted := Member{heir.MemberKey, heir.AuthorKey, true}
	return isFound && heir == author && change.IsAnnouncementOnly == s.IsAnnouncementOnly && change.Pins == nil &&
		change.TimerSeconds == nil && bytes.Equal(change.Roster, encodeRoster([]Member{promoted})) &&
		slices.EqualFunc(change.RemovedMemberKeys, departedKeys, func(removed []byte, key [32]byte) bool { return bytes.Equal(removed, key[:]) })
}
