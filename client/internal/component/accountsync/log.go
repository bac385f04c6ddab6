package accountsync

import (
	"cmp"
	"slices"
	"time"

	"hushmarket.example/hush/client/internal/account"
	"hushmarket.example/hush/client/internal/channel"
	"hushmarket.example/hush/client/internal/component/conversations"
	"hushmarket.example/hush/client/internal/component/outbox"
	"hushmarket.example/hush/client/internal/component/readers"
	"hushmarket.example/hush/client/internal/database"
	"hushmarket.example/hush/client/internal/environment"
	"hushmarket.example/hush/client/internal/schedule"
	"hushmarket.example/hush/client/internal/schema"
	"hushmarket.example/hush/internal/client/session"
	"hushmarket.example/hush/internal/crypto/symmetric"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/onion"
)

// The profile log is a channel that only the copies of one profile can read. A client writes an entry when
// it first goes online after being opened, and whenever a register (environment/account.go) changes. An entry that it
// did not write proves that its state is old, or that another copy runs.

// replayTimeout is the time after which a replay writes another entry, because the mailbox has lost the first.
const replayTimeout = time.Minute

const (
	// LogActivityInterval is the length of a lease: see recovery/lease.go.
	LogActivityInterval = 10 * time.Minute
	// logRefreshInterval is the age at which the permanent registers are logged again. They thus outlive
	// a profile's last time online by directory.MessageLifetime less this interval.
	logRefreshInterval = 24 * time.Hour
)

// Log writes the log. Its state is that of this run.
type Log struct {
	*environment.Environment
	conversations *conversations.Table
	readers       *readers.Table
	outbox        *outbox.Outbox
	applier       *Applier

	// needsEntry makes the next entry due even if no register has changed.
	needsEntry bool
	// FirstRound is the round of this run's first entry, once that has been read back.
	FirstRound uint64
	// OpenRound is the first round that this run filled. hasReadEarlierRuns holds once the entries before it have been read.
	OpenRound          uint64
	hasReadEarlierRuns bool
	// write is the entry that is being written, or nil. After a crash, a new entry repeats its registers.
	write       *logWrite
	servedRound uint64
	// isRefused means that the mailbox has refused the newest write for lack of space.
	isRefused bool
	// StoredRound is that of the newest entry of this run.
	StoredRound uint64
	// refreshes holds the unfinished entries that repeat the permanent registers, which are next examined in refreshRound.
	refreshes                        []*logWrite
	refreshRound, refreshServedRound uint64
	// checkpointRound is when the groups are next examined for a due checkpoint.
	checkpointRound uint64
}

type logWrite struct {
	registers []account.Register
	// ownKey is that of the transient which tells this entry from another copy's. markedRound is the transient's round.
	ownKey      []byte
	markedRound uint64
	// unsent holds the fragments that are neither stored nor in flight.
	unsent        []channel.Fragment
	inFlightCount int
	// The stored fragments are from firstRound to lastRound. isAbandoned means that the servers may have lost one.
	firstRound, lastRound uint64
	isAbandoned           bool
}

// EnableProfileLog is called for a profile that is on disk or in a backup. No other profile can have a copy.
func (l *Log) EnableProfileLog() error {
	if l.readers.LogReader == nil {
		l.Profile.HasLog = true
		l.DB.SaveRecord(&l.Profile)
		key := channel.Key(symmetric.ComputeMAC(l.Profile.Identity.Private[:], []byte(readers.LabelLogChannel), l.Network.ID[:]))
		l.readers.WatchLog(key)
		l.needsEntry = true
		l.applier.recordFacts()
	}
	return nil
}

// RecoverLostEntries follows the loss of the records of rounds. It has every register of those rounds logged again, and
// a checkpoint replace the keys of a group that this copy has evicted since.
func (l *Log) RecoverLostEntries(rounds schema.RoundRange) {
	for _, write := range append(l.refreshes, l.write) {
		if write != nil {
			write.isAbandoned = true
		}
	}
	l.write, l.refreshes, l.refreshRound, l.checkpointRound = nil, nil, 0, 0
	l.repeatRunEntry()
	l.Account.MarkLost(rounds.FirstRound, rounds.LastRound)
	if evictedRound := l.Profile.EvictedKeysRound; l.Profile.HasLog && (evictedRound == 0 || evictedRound >= rounds.FirstRound) {
		l.Profile.LostKeysTimestamp = l.Account.NextTimestamp(0)
		l.DB.SaveRecord(&l.Profile)
	}
}

// repeatRunEntry follows a loss, which may include the only entry that tells an older copy of this run.
func (l *Log) repeatRunEntry() { l.needsEntry, l.StoredRound = true, 0 }

// mayHaveLostRunEntry reports whether a text may be written in round, after an interruption whose indexes are unread.
func (l *Log) mayHaveLostRunEntry(round uint64) bool {
	return l.StoredRound != 0 && round > max(l.Clock.IndexRound, l.StoredRound)+l.Network.CountRoundsCeil(schema.MinInterruption) &&
		slices.ContainsFunc(l.outbox.Entries, func(entry *schema.OutboxEntry) bool { return !entry.MessageID.IsZero() })
}

// AppendLogFlow adds the writes of the log. The member's own messages precede them, except during a
// replay, and for the first entry of a run: only that entry tells an older copy that the run has sent anything.
func (l *Log) AppendLogFlow(flows []schedule.Flow, round uint64) []schedule.Flow {
	if l.readers.LogReader == nil {
		return flows
	}
	l.OpenRound = cmp.Or(l.OpenRound, round)
	if !l.hasReadEarlierRuns {
		l.hasReadEarlierRuns = l.FirstRound != 0 || l.Clock.IndexRound+1 >= l.OpenRound && !l.readers.LogReader.HasPendingRecord(l.OpenRound-1)
	}
	if day := l.Clock.FindDay(l.Clock.IndexRound); day > l.Profile.LogKey.Day+1 && len(l.readers.LogReader.Cursors) == 0 && l.write == nil {
		l.Profile.LogKey = l.Profile.LogKey.AdvanceTo(day - 1)
		l.DB.SaveRecord(&l.Profile)
	}
	if l.mayHaveLostRunEntry(round) {
		l.repeatRunEntry()
	}
	if l.write == nil && (l.needsEntry || l.Account.HasUnlogged(false)) {
		l.write, _ = l.buildLogWrite(round, slices.DeleteFunc(l.Account.ListUnlogged(), isCheckpoint))
		l.needsEntry = false
	}
	flows = l.appendRefreshFlow(flows, round)
	if l.write == nil {
		return flows
	}
	isAwaited := slices.ContainsFunc(l.outbox.Entries, func(entry *schema.OutboxEntry) bool {
		return l.isUnlogged(l.conversations.ByID[entry.ConversationID]) || l.isReplacementUnlogged(entry)
	})
	return append(flows, schedule.Flow{
		IsBulk: l.Profile.Replay == nil && l.StoredRound != 0 && !isAwaited, ServedRound: &l.servedRound,
		StartTask: func(plan *schedule.Plan) *schedule.Task {
			return l.startLogWrite(plan, l.write)
		},
	})
}

// buildLogWrite returns an entry with a prefix of records, and the other records.
func (l *Log) buildLogWrite(round uint64, records []*account.Record) (*logWrite, []*account.Record) {
	entry := account.Entry{RunID: l.Account.RunID, Nonce: schema.GenerateID(), BranchID: l.Profile.Branch.ID}
	records = entry.AddRecords(records)
	envelope := l.Profile.LogKey.AdvanceTo(l.Clock.FindDay(round)).SealEntry(entry)
	return &logWrite{
		registers: entry.Registers, ownKey: schema.BuildScopedKey(readers.LogOwnerID, schema.DeriveID(envelope)),
		unsent: channel.Split(envelope, l.Network.OnionLayout.RecordBodySize, true),
	}, records
}

// startLogWrite may store a fragment twice, in two periods. Readers drop the repeated entry.
func (l *Log) startLogWrite(plan *schedule.Plan, write *logWrite) *schedule.Task {
	if len(write.unsent) == 0 {
		return nil
	}
	fragment, mailbox := write.unsent[0], channel.Mailbox{
		Key: l.readers.LogReader.Key, Period: channel.FindPeriod(l.Network, plan.Round, true),
	}
	// The transient must outlast the record, however long an outage has delayed that.
	if write.markedRound == 0 || plan.Round >= write.markedRound+l.Network.CountRounds(logRefreshInterval) {
		write.markedRound = plan.Round
		database.PutTransient(&l.DB, write.ownKey, plan.Round, true)
	}
	write.unsent = write.unsent[1:]
	write.inFlightCount++
	operation := onion.Operation{
		Kind: onion.OperationWrite, Address: mailbox.DeriveAddress(), Bucket: directory.BucketOf(l.Profile.BucketValue, plan.Keys.BucketBits),
		Hint: mailbox.Key.DeriveHintKey().ComputeHint(plan.Round, plan.TakeOrdinal(mailbox.Key), true),
	}
	operation.WriteID, operation.Body = mailbox.Seal(fragment, 0, l.Network.OnionLayout.RecordBodySize)
	return &schedule.Task{Slot: session.Slot{Operation: operation}, HandleResult: func(result *onion.Result) {
		write.inFlightCount--
		l.isRefused = result.Kind == onion.ResultRefused || l.isRefused && result.Kind != onion.ResultStored
		if result.Kind != onion.ResultStored {
			write.unsent = append(write.unsent, fragment)
			return
		}
		write.firstRound, write.lastRound = min(cmp.Or(write.firstRound, result.Round), result.Round), max(write.lastRound, result.Round)
		if write.inFlightCount+len(write.unsent) == 0 && !write.isAbandoned {
			l.finishLogWrite(write)
		}
	}}
}

func (l *Log) finishLogWrite(write *logWrite) {
	for _, register := range write.registers {
		l.Account.MarkLogged(register, write.firstRound, write.lastRound)
	}
	if write == l.write {
		l.write, l.StoredRound = nil, write.lastRound
		return
	}
	l.refreshes = slices.DeleteFunc(l.refreshes, func(other *logWrite) bool { return other == write })
	l.recordCoverage()
}

// isUnlogged reports whether the log lacks the conversation's keys or timer, or a sequence lead, so that its envelopes must wait.
// The other side would otherwise write to a conversation that no older copy of the profile can recover.
func (l *Log) isUnlogged(conversation *schema.Conversation) bool {
	if !l.Profile.HasLog || !l.Account.HasUnlogged(false) {
		return false
	}
	if l.isSeriesUnlogged(account.Key{Kind: account.KindSequenceLead}) {
		return true // A copy's sequence numbers would not follow those of these envelopes.
	}
	if conversation.Group != nil {
		id := schema.GetMembershipID(conversation)
		return l.Account.IsUnlogged(id.BuildRegisterKey(account.KindMembershipStart)) ||
			l.Account.IsUnlogged(id.BuildRegisterKey(account.KindMembershipEnd))
	}
	return l.Account.IsUnlogged(conversation.ID.BuildRegisterKey(account.KindContact)) ||
		l.isSeriesUnlogged(conversation.ID.BuildRegisterKey(account.KindTimer))
}

func (l *Log) isSeriesUnlogged(key account.Key) bool {
	return slices.ContainsFunc(l.Account.ListSeries(key), func(change *account.Record) bool { return change.LoggedRound == 0 })
}

// MayBeOutdated reports whether the log may hold another copy's writes that this run has not applied.
func (l *Log) MayBeOutdated() bool {
	return l.Profile.HasLog && (l.FirstRound == 0 || l.Profile.Replay != nil)
}

// IsReadWithoutOwnEntry reports whether every entry through the last index has been read, and a full mailbox refuses this run's.
func (l *Log) IsReadWithoutOwnEntry() bool {
	return l.isRefused && l.hasReadEarlierRuns && !l.readers.LogReader.HasPendingRecord(l.Clock.IndexRound)
}

// RequestEntry makes the next entry due, even if no register has changed.
func (l *Log) RequestEntry() { l.needsEntry = true }

// RetryLostEntry writes another entry if a replay has waited for replayTimeout.
func (l *Log) RetryLostEntry() {
	if l.write == nil && len(l.readers.LogReader.Cursors) == 0 && l.Clock.IndexRound > l.StoredRound+l.Network.CountRounds(replayTimeout) {
		l.needsEntry = true
	}
}

// MarkRunRead takes an entry of this profile that round stored, and reports whether it is the first of this run.
func (l *Log) MarkRunRead(entry account.Entry, round uint64) (isFirst bool) {
	isFirst = entry.RunID == l.Account.RunID && l.FirstRound == 0
	if isFirst {
		l.FirstRound = round
	}
	return isFirst
}
