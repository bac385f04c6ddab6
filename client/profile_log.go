package client

import (
	"encoding/binary"
	"maps"
	"slices"
	"time"

	"hushmarket.example/hush/client/internal/channel"
	"hushmarket.example/hush/client/internal/store"
	"hushmarket.example/hush/internal/client/session"
	"hushmarket.example/hush/internal/crypto/symmetric"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/onion"
)

// The profile log is a channel that only the copies of one profile can read. A client writes an entry when
// it first goes online after being opened, and whenever a setting (settings.go) changes. An entry that it
// did not write proves that its state is old, or that another copy runs.

const (
	labelLogChannel = "hush/v1/log/channel\x00"
	labelLogNextKey = "hush/v1/log/next-key\x00"

	logVersion = 1
	// An envelope is version || day (8) || Seal(that day's key, version || day, logEntry).
	logHeaderSize = 1 + 8
	// maxLogEntrySize is the size at which an entry takes no further setting.
	maxLogEntrySize = 4 << 10
	// logActivityInterval bounds the time for which direct texts can follow the newest entry. Files that
	// were copied during a run learn from the next entry that they lack them.
	logActivityInterval = 10 * time.Minute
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

// profileLog is the state of the log in this run.
type profileLog struct {
	// reader is nil until the log is enabled.
	reader *reader
	runID  identifier
	// needsEntry makes the next entry due even if no setting has changed.
	needsEntry bool
	// hasSentText is set by a direct text, until the next entry.
	hasSentText bool
	// firstRound is the round of this run's first entry, once that has been read back.
	firstRound uint64
	// write is the entry that is being written, or nil. After a crash, a new entry repeats its settings.
	write       *logWrite
	servedRound uint64
	// storedRound is that of the newest entry of this run.
	storedRound uint64
}

type logWrite struct {
	settings []setting
	// unsent holds the fragments that are neither stored nor in flight.
	unsent        []channel.Fragment
	inFlightCount int
}

// enableProfileLog is called for a profile that is on disk or in a backup. No other profile can have a copy.
func (c *Client) enableProfileLog() error {
	if log := &c.recovery.log; log.reader == nil {
		c.profile.HasLog = true
		c.saveRecord(&c.profile)
		key := channel.Key(symmetric.ComputeMAC(c.profile.Identity.Private[:], []byte(labelLogChannel), c.network.ID[:]))
		c.setWatches(logOwnerID, watch{channelLog, key})
		*log = profileLog{reader: c.findReader(logOwnerID, key), runID: generateIdentifier(), needsEntry: true}
		c.loadSettings()
	}
	return nil
}

func (c *Client) findDay(round uint64) uint64 {
	return round / max(c.network.CountRounds(24*time.Hour), 1)
}

// appendLogFlow adds the writes of the log. The member's own messages precede them, except during a
// replay, and for the first entry of a run: only that entry tells an older copy that the run has sent anything.
func (c *Client) appendLogFlow(flows []flow, round uint64) []flow {
	log := &c.recovery.log
	if log.reader == nil {
		return flows
	}
	if day := c.findDay(c.progress.IndexRound); day > c.profile.LogKey.Day+1 && len(log.reader.cursors) == 0 && log.write == nil {
		c.profile.LogKey = c.profile.LogKey.advanceTo(day - 1)
		c.saveRecord(&c.profile)
		c.refreshSettings()
	}
	isActivityDue := log.hasSentText && round >= log.storedRound+c.network.CountRounds(logActivityInterval)
	if log.write == nil && (log.needsEntry || isActivityDue || len(c.recovery.unloggedKeys) > 0) {
		c.buildLogEntry(round)
	}
	if log.write == nil {
		return flows
	}
	isAwaited := slices.ContainsFunc(c.outbox, func(entry *outboxEntry) bool { return c.isUnlogged(c.conversations[entry.ConversationID]) })
	return append(flows, flow{c.profile.Replay == nil && log.storedRound != 0 && !isAwaited, false, 0, &log.servedRound, c.startLogWrite})
}

// isUnlogged reports whether the log lacks the conversation's settings, so that its envelopes must wait.
// The other side would otherwise write to a conversation that no older copy of the profile can recover.
func (c *Client) isUnlogged(conversation *conversationRecord) bool {
	if len(c.recovery.unloggedKeys) == 0 {
		return false
	}
	if g := conversation.Group; g != nil {
		seedID := deriveIdentifier(g.AuthorSeed[:])
		return c.recovery.unloggedKeys[settingGroup.buildKey(conversation.ID[:], seedID[:])]
	}
	return c.recovery.unloggedKeys[settingContact.buildKey(conversation.ID[:])]
}

// relogSettings follows the loss of the records in lost.
func (c *Client) relogSettings(lost roundRange) {
	for _, stored := range c.recovery.settings {
		if !stored.IsUnapplied && lost.containsRound(stored.LoggedRound) {
			stored.LoggedRound = 0
			c.putSetting(stored)
		}
	}
}

func (c *Client) buildLogEntry(round uint64) {
	log, size := &c.recovery.log, 0
	entry := logEntry{RunID: log.runID, Nonce: generateIdentifier()}
	for _, key := range slices.Sorted(maps.Keys(c.recovery.unloggedKeys)) {
		if size < maxLogEntrySize {
			logged := c.recovery.settings[key].Setting
			entry.Settings, size = append(entry.Settings, logged), size+len(key)+len(logged.Value)
		}
	}
	key := c.profile.LogKey.advanceTo(c.findDay(round))
	envelope := slices.Concat([]byte{logVersion}, encodeUint64(key.Day), make([]byte, symmetric.Overhead), store.Encode(entry))
	symmetric.Seal(key.Key, envelope[:logHeaderSize], envelope[logHeaderSize:])
	log.needsEntry, log.hasSentText = false, false
	putTransient(c, buildScopedKey(logOwnerID, deriveIdentifier(envelope)), round, true)
	log.write = &logWrite{settings: entry.Settings, unsent: channel.Split(envelope, c.network.OnionLayout.RecordBodySize, true)}
}

// startLogWrite may store a fragment twice, in two periods. Readers drop the repeated entry.
func (c *Client) startLogWrite(plan *roundPlan) *task {
	log := &c.recovery.log
	write := log.write
	if len(write.unsent) == 0 {
		return nil
	}
	fragment, mailbox := write.unsent[0], channel.Mailbox{Key: log.reader.key, Period: channel.FindPeriod(c.network, plan.round, true)}
	write.unsent = write.unsent[1:]
	write.inFlightCount++
	operation := onion.Operation{
		Kind: onion.OperationWrite, Address: mailbox.DeriveAddress(), Bucket: directory.BucketOf(c.profile.BucketValue, plan.keys.BucketBits),
		Hint: mailbox.Key.DeriveHintKey().ComputeHint(plan.round, plan.takeOrdinal(mailbox.Key), true),
	}
	operation.WriteID, operation.Body = mailbox.Seal(fragment, 0, c.network.OnionLayout.RecordBodySize)
	return &task{slot: session.Slot{Operation: operation}, handleResult: func(result *onion.Result) {
		if write.inFlightCount--; result.Kind != onion.ResultStored {
			write.unsent = append(write.unsent, fragment)
		} else if write.inFlightCount+len(write.unsent) == 0 {
			log.write, log.storedRound = nil, result.Round
			c.markSettingsLogged(write.settings, result.Round)
		}
	}}
}

func (c *Client) receiveLogEntry(envelope *receivedEnvelope) bool {
	log, round := &c.recovery.log, envelope.completionRound
	entry, ok := c.openLogEntry(envelope)
	if !ok {
		return false
	}
	if c.store.Get(buildScopedKey(logOwnerID, envelope.id)) != nil {
		if entry.RunID == log.runID && log.firstRound == 0 {
			// The log is ordered, so every earlier entry of another copy has now been read.
			if log.firstRound = round; c.profile.Replay != nil {
				c.finishReplay(round)
			}
		}
		return true
	}
	c.mergeSettings(entry.Settings)
	c.noteOtherCopy(entry.RunID, round)
	return true
}

func (c *Client) openLogEntry(envelope *receivedEnvelope) (entry logEntry, ok bool) {
	data := slices.Clone(envelope.data)
	if len(data) < logHeaderSize || data[0] != logVersion {
		return entry, false
	}
	day := binary.BigEndian.Uint64(data[1:])
	if day > c.findDay(envelope.completionRound) {
		return entry, false
	}
	plaintext, ok := symmetric.Open(c.profile.LogKey.advanceTo(day).Key, data[:logHeaderSize], data[logHeaderSize:])
	return entry, ok && store.Decode(plaintext, &entry) == nil
}

// awaitsLog reports whether r's records must wait, because the log may hold a newer block, name or revocation.
func (c *Client) awaitsLog(r *reader) bool {
	log := c.recovery.log.reader
	return log != nil && r != log && (c.profile.Replay != nil || log.hasPendingRecord(c.sessionStatus.SyncRound))
}
