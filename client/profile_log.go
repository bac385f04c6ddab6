package client

import (
	"cmp"
	"encoding/binary"
	"slices"
	"time"

	"hushmarket.example/hush/client/internal/channel"
	"hushmarket.example/hush/client/internal/database"
	"hushmarket.example/hush/client/internal/schedule"
	"hushmarket.example/hush/client/internal/store"
	"hushmarket.example/hush/internal/client/session"
	"hushmarket.example/hush/internal/crypto/symmetric"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/onion"
)

// The profile log is a channel that only the copies of one profile can read. A client writes an entry when
// it first goes online after being opened, and whenever a setting (settings.go) changes. An entry that it
// did not write proves that its state is old, or that another copy runs.

// replayTimeout is the time after which a replay writes another entry, because the mailbox has lost the first.
const replayTimeout = time.Minute

const (
	labelLogChannel = "hush/v1/log/channel\x00"
	labelLogNextKey = "hush/v1/log/next-key\x00"

	logVersion = 1
	// An envelope is version || day (8) || Seal(that day's key, version || day, logEntry).
	logHeaderSize = 1 + 8
	// maxLogEntrySize is the size at which an entry takes no further setting.
	maxLogEntrySize = 4 << 10
	// logActivityInterval is the length of a lease: see recovery_lease.go.
	logActivityInterval = 10 * time.Minute
	// logRefreshInterval is the age at which the permanent settings are logged again. They thus outlive
	// a profile's last time online by directory.MessageLifetime less this interval.
	logRefreshInterval = 24 * time.Hour
)

// logOwnerID owns the log's reader.
var logOwnerID = deriveIdentifier([]byte(labelLogChannel))

type logEntry struct {
	_ struct{} `cbor:",toarray"`
	// RunID is drawn when the profile is opened, and Nonce for each entry.
	RunID, Nonce identifier
	Settings     []setting
}

// logKey is a link of a hash chain with one key for each day. A profile erases the keys of the days
// that it has read, so its thief learns no earlier entry. A backup holds the key of its day.
type logKey struct {
	Day uint64
	Key [32]byte
}

func (k logKey) advanceTo(day uint64) logKey {
	for ; k.Day < day; k.Day++ {
		k.Key = symmetric.ComputeMAC(k.Key[:], []byte(labelLogNextKey))
	}
	return k
}

// profileLog writes the log. Its state is that of this run.
type profileLog struct {
	*environment
	conversations *conversationTable
	readers       *readerTable
	outbox        *outbox
	settings      *settingTable

	runID identifier
	// needsEntry makes the next entry due even if no setting has changed.
	needsEntry bool
	// firstRound is the round of this run's first entry, once that has been read back.
	firstRound uint64
	// openRound is the first round that this run filled. hasReadEarlierRuns holds once the entries before it have been read.
	openRound          uint64
	hasReadEarlierRuns bool
	// write is the entry that is being written, or nil. After a crash, a new entry repeats its settings.
	write       *logWrite
	servedRound uint64
	// storedRound is that of the newest entry of this run.
	storedRound uint64
	// refreshes holds the unfinished entries that repeat the permanent settings, which are next examined in refreshRound.
	refreshes                        []*logWrite
	refreshRound, refreshServedRound uint64
}

type logWrite struct {
	settings []setting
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
		l.runID, l.needsEntry = generateIdentifier(), true
		l.settings.loadSettings()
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
		l.profile.LogKey = l.profile.LogKey.advanceTo(day - 1)
		l.db.SaveRecord(&l.profile)
		l.settings.deleteExpiredSettings()
	}
	if l.mayHaveLostRunEntry(round) {
		l.repeatRunEntry()
	}
	if l.write == nil && (l.needsEntry || len(l.settings.unloggedKeys) > 0) {
		if unlogged := l.listUnloggedSettings(); l.needsEntry || len(unlogged) > 0 {
			l.write, l.needsEntry = l.buildLogWrite(round, unlogged), false
		}
	}
	if flows = l.appendRefreshFlow(flows, round); l.write == nil {
		return flows
	}
	isAwaited := slices.ContainsFunc(l.outbox.entries, func(entry *outboxEntry) bool {
		return l.settings.isUnlogged(l.conversations.byID[entry.ConversationID])
	})
	return append(flows, schedule.Flow{IsBulk: l.profile.Replay == nil && l.storedRound != 0 && !isAwaited, ServedRound: &l.servedRound, StartTask: func(plan *schedule.Plan) *schedule.Task {
		return l.startLogWrite(plan, l.write)
	}})
}

// appendRefreshFlow starts in the first round of a run, and waits for no other entry, so that a short run completes it too.
func (l *profileLog) appendRefreshFlow(flows []schedule.Flow, round uint64) []schedule.Flow {
	if len(l.refreshes) == 0 && round >= l.refreshRound && l.profile.Replay == nil {
		l.refreshRound = round + l.network.CountRounds(logActivityInterval)
		for due := l.settings.listDueSettings(round - min(round, l.network.CountRounds(logRefreshInterval))); len(due) > 0; {
			write := l.buildLogWrite(round, due)
			l.refreshes, due = append(l.refreshes, write), due[len(write.settings):]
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

// buildLogWrite returns an entry with the longest prefix of settings that maxLogEntrySize allows.
func (l *profileLog) buildLogWrite(round uint64, settings []setting) *logWrite {
	size := 0
	entry := logEntry{RunID: l.runID, Nonce: generateIdentifier()}
	for _, logged := range settings {
		if size < maxLogEntrySize {
			entry.Settings, size = append(entry.Settings, logged), size+len(logged.Key)+len(logged.Value)
		}
	}
	key := l.profile.LogKey.advanceTo(l.clock.findDay(round))
	envelope := slices.Concat([]byte{logVersion}, encodeUint64(key.Day), make([]byte, symmetric.Overhead), store.Encode(entry))
	symmetric.Seal(key.Key, envelope[:logHeaderSize], envelope[logHeaderSize:])
	database.PutTransient(&l.db, buildScopedKey(logOwnerID, deriveIdentifier(envelope)), round, true)
	return &logWrite{settings: entry.Settings, unsent: channel.Split(envelope, l.network.OnionLayout.RecordBodySize, true)}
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
			l.settings.markSettingsLogged(write.settings, result.Round)
		}
	}}
}

func (l *profileLog) openLogEntry(envelope *receivedEnvelope) (entry logEntry, ok bool) {
	data := slices.Clone(envelope.data)
	if len(data) < logHeaderSize || data[0] != logVersion {
		return entry, false
	}
	day := binary.BigEndian.Uint64(data[1:])
	if day > l.clock.findDay(envelope.completionRound) {
		return entry, false
	}
	plaintext, ok := symmetric.Open(l.profile.LogKey.advanceTo(day).Key, data[:logHeaderSize], data[logHeaderSize:])
	return entry, ok && store.Decode(plaintext, &entry) == nil
}

// requestEntry makes the next entry due, even if no setting has changed.
func (l *profileLog) requestEntry() { l.needsEntry = true }

// retryLostEntry writes another entry if a replay has waited for replayTimeout.
func (l *profileLog) retryLostEntry() {
	if l.write == nil && len(l.readers.logReader.cursors) == 0 && l.clock.IndexRound > l.storedRound+l.network.CountRounds(replayTimeout) {
		l.needsEntry = true
	}
}

// markRunRead takes an entry of this profile that round stored, and reports whether it is the first of this run.
func (l *profileLog) markRunRead(entry logEntry, round uint64) (isFirst bool) {
	if isFirst = entry.RunID == l.runID && l.firstRound == 0; isFirst {
		l.firstRound = round
	}
	return isFirst
}
