package accountsync

import (
	"slices"

	"hushmarket.example/hush/client/internal/account"
	"hushmarket.example/hush/client/internal/schedule"
)

// A refresh logs the permanent registers again before they expire. It takes several entries, and a run may end after any.

// appendRefreshFlow starts in the first round of a run, and waits for no other entry, so that a short run completes it too.
func (l *Log) appendRefreshFlow(flows []schedule.Flow, round uint64) []schedule.Flow {
	if round >= l.checkpointRound && !l.MayBeOutdated() && l.applier.hasReadGroups(l.FirstRound) {
		l.checkpointRound = round + l.Network.CountRounds(LogActivityInterval)
		if l.applier.recordCheckpoints() {
			l.checkpointRound = round + l.Network.CountRoundsCeil(checkpointRetryInterval)
		}
	}
	lacksCheckpoint := l.Account.HasUnlogged(true) && slices.ContainsFunc(l.Account.ListUnlogged(), isCheckpoint)
	if len(l.refreshes) == 0 && (round >= l.refreshRound || lacksCheckpoint) && l.Profile.Replay == nil {
		// A read position otherwise waits for the next entry. That of a run's start already has them.
		l.needsEntry = l.needsEntry || l.write == nil && slices.ContainsFunc(l.Account.ListUnlogged(), func(record *account.Record) bool {
			return record.Key.Kind == account.KindReadPosition
		})
		l.refreshRound = round + l.Network.CountRounds(LogActivityInterval)
		due := l.Account.ListRefreshes(round - min(round, l.Network.CountRounds(logRefreshInterval)))
		if len(due) > 0 { // Whichever entries a short run completes, the first tells a restore what the log holds.
			l.recordCoverage()
			coverage := l.Account.Find(account.Key{Kind: account.KindCoverage})
			due = slices.Insert(slices.DeleteFunc(due, func(record *account.Record) bool { return record == coverage }), 0, coverage)
		}
		var pins []*account.Record
		for _, record := range l.Account.ListUnlogged() {
			if isCheckpoint(record) && record.Key.HoldsPins() {
				pins = append(pins, record)
			} else if isCheckpoint(record) {
				due = append(due, record)
			}
		}
		for _, records := range [][]*account.Record{due, pins} { // No entry with a group's keys waits for the texts of pins.
			for len(records) > 0 {
				var write *logWrite
				write, records = l.buildLogWrite(round, records)
				l.refreshes = append(l.refreshes, write)
			}
		}
	}
	if len(l.refreshes) == 0 {
		return flows
	}
	return append(flows, schedule.Flow{IsBulk: true, ServedRound: &l.refreshServedRound, StartTask: func(plan *schedule.Plan) *schedule.Task {
		for _, write := range l.refreshes {
			if task := l.startLogWrite(plan, write); task != nil {
				return task
			}
		}
		return nil
	}})
}

func isCheckpoint(record *account.Record) bool { return record.Key.Kind == account.KindCheckpoint }

// IsRefreshing reports whether a refresh or a checkpoint is unfinished, or this run has yet to find out whether a group needs one.
func (l *Log) IsRefreshing() bool {
	return l.Profile.HasLog && l.Profile.Replay == nil && (len(l.refreshes) > 0 || l.refreshRound == 0 || l.Account.HasUnlogged(true) ||
		l.checkpointRound == 0 && len(l.applier.listDueCheckpoints()) > 0)
}

// recordCoverage writes account.KindCoverage if there is none, or if that has fallen behind by a whole refresh.
func (l *Log) recordCoverage() {
	key := account.Key{Kind: account.KindCoverage}
	previous, isKnown := account.Decode[account.Coverage](l.Account.Find(key))
	next := l.Account.ComputeCoverage(l.Clock.FilledRound)
	if !isKnown || next.OldestRound >= previous.OldestRound+l.Network.CountRounds(logRefreshInterval) ||
		next.DroppedTimestamp > previous.DroppedTimestamp {
		next.DroppedTimestamp = max(next.DroppedTimestamp, previous.DroppedTimestamp)
		l.Account.PutRegister(key, next)
	}
}

// MayLackExpiredSettings reports whether the log, which the replay has read, may have lost a register that followed the backup.
func (l *Log) MayLackExpiredSettings() bool {
	replay := l.Profile.Replay
	if !l.Clock.IsExpired(replay.FirstRound) {
		return false
	}
	coverage, isKnown := account.Decode[account.Coverage](l.Account.Find(account.Key{Kind: account.KindCoverage}))
	if !isKnown { // An earlier release wrote the log, or it is empty.
		return !replay.HasReadName
	}
	return l.Clock.IsExpired(coverage.OldestRound) || coverage.DroppedTimestamp >= l.Account.GetRoundTimestamp(replay.FirstRound)
}
