package client

import (
	"cmp"
	"slices"
	"time"

	"hushmarket.example/hush/client/internal/account"
	"hushmarket.example/hush/client/internal/channel"
	"hushmarket.example/hush/client/internal/database"
	"hushmarket.example/hush/client/internal/schedule"
	"hushmarket.example/hush/internal/client/session"
	"hushmarket.example/hush/internal/crypto/symmetric"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/onion"
)

// The profile log is a channel that only the copies of one profile can read. A client writes an entry when
// it first goes online after being opened, and whenever a register (account_table.go) changes. An entry that it
// did not write proves that its state is old, or that another copy runs.

// replayTimeout is the time after which a replay writes another entry, because the mailbox has lost the first.
const replayTimeout = time.Minute

const (
	labelLogChannel = "hush/v1/log/channel\x00"

	// logActivityInterval is the length of a lease: see recovery_lease.go.
	logActivityInterval = 10 * time.Minute
	// logRefreshInterval is the age at which the permanent registers are logged again. They thus outlive
	// a profile's last time online by directory.MessageLifetime less this interval.
	logRefreshInterval = 24 * time.Hour
)

// logOwnerID owns the log's reader.
var logOwnerID = deriveIdentifier([]byte(labelLogChannel))

// profileLog writes the log. Its state is that of this run.
type profileLog struct {
	*environment
	conversations *conversationTable
	readers       *readerTable
	outbox        *outbox
	applier       *accountApplier

	// needsEntry makes the next entry due even if no register has changed.
	needsEntry bool
	// firstRound is the round of this run's first entry, once that has been read back.
	firstRound uint64
	// openRound is the first round that this run filled. hasReadEarlierRuns holds once the entries before it have been read.
	openRound          uint64
	hasReadEarlierRuns bool
	// write is the entry that is being written, or nil. After a crash, a new entry repeats its registers.
	write       *logWrite
	servedRound uint64
	// storedRound is that of the newest entry of this run.
	storedRound uint64
	// refreshes holds the unfinished entries that repeat the permanent registers, which are next examined in refreshRound.
	refreshes                        []*logWrite
	refreshRound, refreshServedRound uint64
	// checkpointRound is when the groups are next examined for a due checkpoint.
	checkpointRound uint64
}

type logWrite struct {
	registers []account.Register
	// unsent holds the fragments that are neither stored nor in flight.
	unsent        []channel.Fragment
	inFlightCount int
}

// enableProfileLog is called for a profile that is on disk or in a backup. No other profile can have a copy.
func (l *profileLog) enableProfileLog() error {
	if l.readers.logReader == nil {
		l.profile.HasLog = true
		l.db.SaveRecord(&l.profile)
		key := channel.Key(symmetric.ComputeMAC(l.profile.Identity.Private[:], []byte(labelLogChannel), l.network.ID[:]))
		l.readers.watchLog(key)
		l.needsEntry = true
		l.applier.recordFacts()
	}
	return nil
}

// repeatRunEntry follows a loss, which may include the only entry that tells an older copy of this run.
func (l *profileLog) repeatRunEntry() { l.needsEntry, l.storedRound = true, 0 }

// mayHaveLostRunEntry reports whether a text may be written in round, after an interruption whose indexes are unread.
func (l *profileLog) mayHaveLostRunEntry(round uint64) bool {
	return l.storedRound != 0 && round > max(l.clock.IndexRound, l.storedRound)+l.network.CountRoundsCeil(minInterruption) &&
		slices.ContainsFunc(l.outbox.entries, func(entry *outboxEntry) bool { return !entry.MessageID.isZero() })
}

// appendLogFlow adds the writes of the log. The member's own messages precede them, except during a
// replay, and for the first entry of a run: only that entry tells an older copy that the run has sent anything.
func (l *profileLog) appendLogFlow(flows []schedule.Flow, round uint64) []schedule.Flow {
	if l.readers.logReader == nil {
		return flows
	}
	if l.openRound = cmp.Or(l.openRound, round); !l.hasReadEarlierRuns {
		l.hasReadEarlierRuns = l.firstRound != 0 || l.clock.IndexRound+1 >= l.openRound && !l.readers.logReader.hasPendingRecord(l.openRound-1)
	}
	if day := l.clock.findDay(l.clock.IndexRound); day > l.profile.LogKey.Day+1 && len(l.readers.logReader.cursors) == 0 && l.write == nil {
		l.profile.LogKey = l.profile.LogKey.AdvanceTo(day - 1)
		l.db.SaveRecord(&l.profile)
	}
	if l.mayHaveLostRunEntry(round) {
		l.repeatRunEntry()
	}
	if l.write == nil && (l.needsEntry || l.account.HasUnlogged(false)) {
		l.write, _ = l.buildLogWrite(round, slices.DeleteFunc(l.account.ListUnlogged(), isCheckpoint))
		l.needsEntry = false
	}
	if flows = l.appendRefreshFlow(flows, round); l.write == nil {
		return flows
	}
	isAwaited := slices.ContainsFunc(l.outbox.entries, func(entry *outboxEntry) bool {
		return l.isUnlogged(l.conversations.byID[entry.ConversationID])
	})
	return append(flows, schedule.Flow{IsBulk: l.profile.Replay == nil && l.storedRound != 0 && !isAwaited, ServedRound: &l.servedRound, StartTask: func(plan *schedule.Plan) *schedule.Task {
		return l.startLogWrite(plan, l.write)
	}})
}

// appendRefreshFlow starts in the first round of a run, and waits for no other entry, so that a short run completes it too.
func (l *profileLog) appendRefreshFlow(flows []schedule.Flow, round uint64) []schedule.Flow {
	if round >= l.checkpointRound && !l.mayBeOutdated() && l.applier.hasReadGroups(l.firstRound) {
		l.checkpointRound = round + l.network.CountRounds(logActivityInterval)
		if l.applier.recordCheckpoints() {
			l.checkpointRound = round + l.network.CountRoundsCeil(checkpointRetryInterval)
		}
	}
	lacksOnlyCheckpoints := l.account.HasUnlogged(true) && !l.account.HasUnlogged(false)
	if len(l.refreshes) == 0 && (round >= l.refreshRound || lacksOnlyCheckpoints) && l.profile.Replay == nil {
		l.refreshRound = round + l.network.CountRounds(logActivityInterval)
		due := l.account.ListRefreshes(round - min(round, l.network.CountRounds(logRefreshInterval)))
		due = append(due, slices.DeleteFunc(l.account.ListUnlogged(), func(record *account.Record) bool { return !isCheckpoint(record) })...)
		for len(due) > 0 {
			var write *logWrite
			write, due = l.buildLogWrite(round, due)
			l.refreshes = append(l.refreshes, write)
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

// buildLogWrite returns an entry with a prefix of records, and the other records.
func (l *profileLog) buildLogWrite(round uint64, records []*account.Record) (*logWrite, []*account.Record) {
	entry := account.Entry{RunID: l.account.runID, Nonce: generateIdentifier()}
	records = entry.AddRecords(records)
	envelope := l.profile.LogKey.AdvanceTo(l.clock.findDay(round)).SealEntry(entry)
	database.PutTransient(&l.db, buildScopedKey(logOwnerID, deriveIdentifier(envelope)), round, true)
	return &logWrite{registers: entry.Registers, unsent: channel.Split(envelope, l.network.OnionLayout.RecordBodySize, true)}, records
}

// startLogWrite may store a fragment twice, in two periods. Readers drop the repeated entry.
func (l *profileLog) startLogWrite(plan *schedule.Plan, write *logWrite) *schedule.Task {
	if len(write.unsent) == 0 {
		return nil
	}
	fragment, mailbox := write.unsent[0], channel.Mailbox{Key: l.readers.logReader.key, Period: channel.FindPeriod(l.network, plan.Round, true)}
	write.unsent = write.unsent[1:]
	write.inFlightCount++
	operation := onion.Operation{
		Kind: onion.OperationWrite, Address: mailbox.DeriveAddress(), Bucket: directory.BucketOf(l.profile.BucketValue, plan.Keys.BucketBits),
		Hint: mailbox.Key.DeriveHintKey().ComputeHint(plan.Round, plan.TakeOrdinal(mailbox.Key), true),
	}
	operation.WriteID, operation.Body = mailbox.Seal(fragment, 0, l.network.OnionLayout.RecordBodySize)
	return &schedule.Task{Slot: session.Slot{Operation: operation}, HandleResult: func(result *onion.Result) {
		if write.inFlightCount--; result.Kind != onion.ResultStored {
			write.unsent = append(write.unsent, fragment)
		} else if write.inFlightCount+len(write.unsent) == 0 {
			if write == l.write {
				l.write, l.storedRound = nil, result.Round
			}
			l.refreshes = slices.DeleteFunc(l.refreshes, func(other *logWrite) bool { return other == write })
			for _, register := range write.registers {
				l.account.MarkLogged(register, result.Round)
			}
		}
	}}
}

// isUnlogged reports whether the log lacks the conversation's keys or timer, so that its envelopes must wait.
// The other side would otherwise write to a conversation that no older copy of the profile can recover.
func (l *profileLog) isUnlogged(conversation *conversationRecord) bool {
	if !l.profile.HasLog || !l.account.HasUnlogged(false) {
		return false
	}
	if conversation.Group != nil {
		id := getMembershipID(conversation)
		return l.account.IsUnlogged(id.buildRegisterKey(account.KindMembershipStart)) ||
			l.account.IsUnlogged(id.buildRegisterKey(account.KindMembershipEnd))
	}
	return l.account.IsUnlogged(conversation.ID.buildRegisterKey(account.KindContact)) ||
		slices.ContainsFunc(l.account.ListSeries(conversation.ID.buildRegisterKey(account.KindTimer)), func(change *account.Record) bool {
			return change.LoggedRound == 0
		})
}

// mayBeOutdated reports whether the log may hold another copy's writes that this run has not applied.
func (l *profileLog) mayBeOutdated() bool {
	return l.profile.HasLog && (l.firstRound == 0 || l.profile.Replay != nil)
}

// requestEntry makes the next entry due, even if no register has changed.
func (l *profileLog) requestEntry() { l.needsEntry = true }

// retryLostEntry writes another entry if a replay has waited for replayTimeout.
func (l *profileLog) retryLostEntry() {
	if l.write == nil && len(l.readers.logReader.cursors) == 0 && l.clock.IndexRound > l.storedRound+l.network.CountRounds(replayTimeout) {
		l.needsEntry = true
	}
}

// markRunRead takes an entry of this profile that round stored, and reports whether it is the first of this run.
func (l *profileLog) markRunRead(entry account.Entry, round uint64) (isFirst bool) {
	if isFirst = entry.RunID == l.account.runID && l.firstRound == 0; isFirst {
		l.firstRound = round
	}
	return isFirst
}
