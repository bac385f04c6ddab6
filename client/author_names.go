package client

import (
	"slices"
	"sort"
)

// A change of a group can overtake a backlog, so an author's names and texts may be read out of order.
// A text takes the name of its round, which the servers assign and the author cannot choose. For copies, see author_copy_names.go.

// maxNameHistorySize bounds a nameHistory.
const maxNameHistorySize = 8

// datedName is a name that was stored in Round.
type datedName struct {
	Round uint64
	Name  string
}

// nameHistory holds an author's newest names, ascending by round. Adjacent names differ.
type nameHistory []datedName

func (h nameHistory) countUpTo(round uint64) int {
	return sort.Search(len(h), func(index int) bool { return h[index].Round > round })
}

func (h *nameHistory) insertName(round uint64, name string) {
	names := slices.Insert(*h, h.countUpTo(round), datedName{round, name})
	names = slices.CompactFunc(names, func(a, b datedName) bool { return a.Name == b.Name })
	*h = names[max(len(names)-maxNameHistorySize, 0):]
}

// recordName adds a name of round to Names, beside the current name, which was stored in currentRound.
func (a *authorRecord) recordName(currentRound, round uint64, name string) {
	if len(a.Names) > 0 || name != a.Name {
		a.Names.insertName(currentRound, a.Name)
		a.Names.insertName(round, name)
	}
}

// findName returns the author's name in round, or the oldest known one if none precedes it.
func (a authorRecord) findName(round uint64) string {
	if count := a.Names.countUpTo(round); count < len(a.Names) {
		return a.Names[max(count-1, 0)].Name
	}
	return a.Name
}
