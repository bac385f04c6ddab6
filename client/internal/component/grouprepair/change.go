package grouprepair

import (
	"slices"

	"hushmarket.example/hush/client/internal/component/conversations"
	"hushmarket.example/hush/client/internal/component/grouphistory"
	"hushmarket.example/hush/client/internal/database"
	"hushmarket.example/hush/client/internal/group"
	"hushmarket.example/hush/client/internal/schema"
)

// Each member retains the changes and departures that it reads. If the servers lose one, the member repeats it as a
// group.Retransmission on the fork channel of its version, which takes no admin.

// RetainRetransmission takes a retransmission that has a transmission in storedRound, and writes it now if isDue.
func (f *Forks) RetainRetransmission(retransmission schema.SentEnvelope, storedRound uint64, isDue bool) {
	// The loss of this member's own copy must repeat that, even if it has read an earlier copy since writing it.
	var previous database.Transient[schema.SentEnvelope]
	f.DB.LoadValue(retransmission.BuildKey(), &previous)
	retransmission.HintRound = previous.Value.HintRound
	database.PutTransient(&f.DB, retransmission.BuildKey(), max(previous.Round, storedRound), retransmission)
	if isDue {
		f.outbox.RetransmitEnvelope(retransmission)
	}
}

// HasLostFragment reports whether a member who reads the mailbox later may be unable to assemble envelope.
func (f *Forks) HasLostFragment(envelope *schema.ReceivedEnvelope) bool {
	return slices.ContainsFunc(envelope.FragmentRounds, grouphistory.LoadLosses(f.Environment).ContainsRound)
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
