package grouprepair

import (
	"slices"

	"hushmarket.example/hush/client/internal/component/conversations"
	"hushmarket.example/hush/client/internal/database"
	"hushmarket.example/hush/client/internal/group"
	"hushmarket.example/hush/client/internal/schema"
)

// Each member retains the changes and departures that it reads. If the servers lose one, the member repeats it as a
// group.Retransmission on the fork channel of its version, which takes no admin.

// RetainRetransmission takes a retransmission whose newest transmission is in storedRound, and writes it now if isDue.
func (f *Forks) RetainRetransmission(retransmission schema.SentEnvelope, storedRound uint64, isDue bool) {
	database.PutTransient(&f.DB, retransmission.BuildKey(), storedRound, retransmission)
	if isDue {
		f.outbox.RetransmitEnvelope(retransmission)
	}
}

// ListRosterChanges returns the entries that only previous has, and those that only next has.
func ListRosterChanges(previous, next *group.State) (removed, added []group.Member) {
	listMissing := func(state, other *group.State) []group.Member {
		members := conversations.MapRoster(other)
		return slices.DeleteFunc(slices.Clone(state.Roster), func(member group.Member) bool {
			return members[member.MemberKey].AuthorKey == member.AuthorKey
		})
	}
	return listMissing(previous, next), listMissing(next, previous)
}
