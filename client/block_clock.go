package client

import (
	"slices"
	"time"
)

// A change of a block is dated by a clock that may be slow: the local one, or an estimate of the entry's that stopped
// while the computer slept. A later round, less the local time that has elapsed since the change, corrects that date.

// blockChange is the start or the end of a block, in Round.
type blockChange struct {
	Member    string
	IsBlocked bool
	Round     uint64
	// LocalMs and FilledRound are the local Unix time and progressRecord.FilledRound at the change.
	LocalMs     int64
	FilledRound uint64
}

// unconfirmedBlocks holds the changes that no receipt has followed.
type unconfirmedBlocks struct {
	Changes  []blockChange
	isLoaded bool
}

func (*unconfirmedBlocks) GetKey() []byte { return tableDocuments.buildKey([]byte("block-changes")) }

func (l *blockList) loadUnconfirmed() *unconfirmedBlocks {
	if !l.unconfirmed.isLoaded {
		l.db.LoadValue(l.unconfirmed.GetKey(), &l.unconfirmed)
		l.unconfirmed.isLoaded = true
	}
	return &l.unconfirmed
}

func (l *blockList) recordUnconfirmed(member string, isBlocked bool, round uint64) {
	unconfirmed := l.loadUnconfirmed()
	unconfirmed.Changes = append(unconfirmed.Changes, blockChange{member, isBlocked, round, l.clock.getLocalTime().UnixMilli(), l.clock.FilledRound})
	l.db.SaveRecord(unconfirmed)
}

// correctSlowClock postpones the unconfirmed changes, given that openRound has begun.
func (l *blockList) correctSlowClock(openRound uint64) {
	for index, change := range slices.Backward(l.loadUnconfirmed().Changes) {
		elapsed := l.clock.getLocalTime().Sub(time.UnixMilli(change.LocalMs))
		round := openRound - min(openRound, l.network.CountRoundsCeil(max(elapsed, 0)))
		if elapsed < 0 || round <= change.Round || l.profile.Restoration != nil { // A backup's LocalMs is from another clock.
			continue
		}
		intervals := l.profile.BlockHistory[change.Member]
		for position := range slices.Backward(intervals) {
			bound := &intervals[position].EndRound
			if change.IsBlocked {
				bound = &intervals[position].FirstRound
			}
			if *bound == change.Round {
				*bound, l.unconfirmed.Changes[index].Round = round, round
				l.db.SaveRecord(&l.profile)
				l.db.SaveRecord(&l.unconfirmed)
				break
			}
		}
	}
}

// confirmBlockChanges follows a receipt for round.
func (l *blockList) confirmBlockChanges(round uint64) {
	if unconfirmed := l.loadUnconfirmed(); len(unconfirmed.Changes) > 0 {
		unconfirmed.Changes = slices.DeleteFunc(unconfirmed.Changes, func(change blockChange) bool { return change.FilledRound < round })
		l.db.SaveRecord(unconfirmed)
	}
}
