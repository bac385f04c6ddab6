package group

import (
	"slices"

	"hushmarket.example/hush/internal/protocol/hushpb"
)

// A change removes the members who have left, and those whom an admin expels. It names the latter, so that every reader knows who
// needs an approval to return, whether or not it has read the departures.

// SetExpelledKeys states that an admin has chosen to remove the members with memberKeys, who need not be in the roster.
func SetExpelledKeys(change *hushpb.GroupChange, memberKeys [][32]byte) {
	if len(memberKeys)+len(change.RemovedMemberKeys) > 0 {
		change.ExpelledMemberKeys = []byte{}
	}
	for _, memberKey := range memberKeys {
		change.ExpelledMemberKeys = append(change.ExpelledMemberKeys, memberKey[:]...)
	}
}

// NamesExpelledMembers is false for the change of an earlier release, which does not distinguish them from those who have left.
func (v *Version) NamesExpelledMembers() bool {
	return v.Change.GetExpelledMemberKeys() != nil || len(v.Change.GetDepartures()) > 0
}

// ListExpelledKeys returns the members whom the change of v expels, or all whom it removes unless NamesExpelledMembers.
func (v *Version) ListExpelledKeys() (memberKeys [][32]byte) {
	encoded := v.Change.GetRemovedMemberKeys()
	if v.NamesExpelledMembers() {
		encoded = slices.Collect(slices.Chunk(v.Change.ExpelledMemberKeys, 32))
	}
	for _, memberKey := range encoded[:min(len(encoded), 2*MaxSize)] {
		if len(memberKey) == 32 && findIndex(v.Roster, [32]byte(memberKey)) < 0 {
			memberKeys = append(memberKeys, [32]byte(memberKey))
		}
	}
	return memberKeys
}

// lacksExpulsion reports whether the chain has neither expelled nor added the member with memberKey since the fork of discarded.
func (r *Resolution) lacksExpulsion(discarded *Version, memberKey [32]byte) bool {
	return !slices.ContainsFunc(r.Chain[slices.Index(r.Chain, discarded.FindForkPoint())+1:], func(other *Version) bool {
		return slices.Contains(other.ListExpelledKeys(), memberKey) ||
			findIndex(other.Parent.Roster, memberKey) < 0 && findIndex(other.Roster, memberKey) >= 0
	})
}
