package client

import (
	"hushmarket.example/hush/client/internal/account"
	"hushmarket.example/hush/client/internal/channel"
	"hushmarket.example/hush/client/internal/group"
)

// A lost change's rival can be stored before its repetition, so a replay of the mailboxes alone would apply the rival.
// The log therefore names the successor of each version whose change was lost, for as long as its fork channel is watched.

func buildSuccessorKey(forkKey channel.Key) account.Key {
	return deriveIdentifier(forkKey[:]).buildRegisterKey(account.KindSuccessor)
}

func (a *accountApplier) recordSuccessors(g *groupRecord) {
	for _, w := range g.ForkWatches {
		if w.IsLost {
			a.account.recordFact(buildSuccessorKey(w.Key), w.SuccessorID)
		}
	}
}

// findLoggedSuccessor returns the logged successor of the current version of g, or nil. It is nil if round follows the replay.
func (f *groupForks) findLoggedSuccessor(g *groupRecord, round uint64) *identifier {
	id, ok := account.Decode[identifier](f.account.Find(buildSuccessorKey(deriveForkKey(g.state.Key))))
	if ok && round <= f.profile.RestoredRound {
		return &id
	}
	return nil
}

// isRivalOfLoggedChange reports whether another copy applied a different change to the current version of g than the one
// that round stored. successor is the result of the latter, or nil if that removes this member.
func (f *groupForks) isRivalOfLoggedChange(g *groupRecord, successor *group.State, round uint64) bool {
	loggedID := f.findLoggedSuccessor(g, round)
	return loggedID != nil && (successor == nil || *loggedID != deriveIdentifier(successor.Key[:]))
}
