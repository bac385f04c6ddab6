package client

import (
	"bytes"
	"slices"
	"testing"

	"hushmarket.example/hush/internal/client/session"
	"hushmarket.example/hush/internal/testutil"
	"hushmarket.example/hush/onion"
)

// The oracle excuses a loss only if the simulated mailboxes show that no client could detect it.
// It takes that from the submitted slots, so a client's own bookkeeping cannot excuse the client.

// modelWrite is a slot that a mailbox has stored as a new record.
type modelWrite struct {
	session.Slot
	writer    *member
	runNumber int
	round     uint64
}

// modelRestore is the return of a profile to a copy.
type modelRestore struct {
	isBackup bool
	// laterWrites are those of the runs that started after the copy. Only they can show that copied files are outdated.
	laterWrites []modelWrite
}

// runRecordedRound runs one round, and appends its new records to o.writes.
func (o *modelOracle) runRecordedRound() {
	var submitted []modelWrite
	o.network.alterSlot = func(m *member, slot *session.Slot) {
		write := modelWrite{*slot, m, o.runNumbers[m], o.network.round}
		if write.Operation = write.Operation.ResolveGuard(); write.Operation.Kind == onion.OperationWrite {
			submitted = append(submitted, write)
		}
	}
	o.network.runRound()
	o.network.alterSlot = nil
	for _, write := range submitted {
		if o.isWriteStored(write) {
			o.writes = append(o.writes, write)
		}
	}
}

func (o *modelOracle) isWriteStored(write modelWrite) bool {
	record := o.network.findRecord(write.Operation)
	return record != nil && record.Round == write.round
}

// listHeadWrites returns every head of a delivered message that was ever stored, oldest first. A copy has its original's seed.
func (o *modelOracle) listHeadWrites(message *modelMessage) (heads []modelWrite) {
	index := slices.IndexFunc(o.writes, func(write modelWrite) bool {
		tag := write.Seed.ComputeTag(write.round, write.Content)
		return bytes.Equal(tag[:], message.tag)
	})
	if index < 0 {
		reportModelViolation("false_delivery", "%s is delivered, but no mailbox has stored a record with its tag", message.label)
	}
	for _, write := range o.writes {
		if write.writer == message.author && write.Seed == o.writes[index].Seed {
			heads = append(heads, write)
		}
	}
	return heads
}

// newRestore takes m before it has gone online with its restored profile.
func (o *modelOracle) newRestore(m *member, firstDetectableRun int) *modelRestore {
	restore := &modelRestore{isBackup: firstDetectableRun == 0}
	for _, write := range o.writes {
		if write.writer == m && write.runNumber >= firstDetectableRun {
			restore.laterWrites = append(restore.laterWrites, write)
		}
	}
	return restore
}

// isLossUndetectable reports whether neither the servers nor the author have message, and no record reveals one of the
// restores that erased it. The restored profiles then read what they would if the message had never been sent.
func (o *modelOracle) isLossUndetectable(message *modelMessage, restores ...*modelRestore) bool {
	isDetectable := func(restore *modelRestore) bool {
		return restore.isBackup || slices.ContainsFunc(restore.laterWrites, o.isWriteStored)
	}
	return !message.isAtAuthor && len(restores) > 0 && !slices.ContainsFunc(restores, isDetectable) &&
		!slices.ContainsFunc(o.listHeadWrites(message), o.isWriteStored)
}

// isGapAtCopy reports whether gap marks a copy of a direct text that the author no longer has, and whose original the
// servers have lost. A copy that does not decrypt shows only its own round.
func (o *modelOracle) isGapAtCopy(gap Gap, message *modelMessage) bool {
	if gap.Kind != GapLost || message.conversationID == o.groupID || message.isAtAuthor {
		return false
	}
	heads := o.listHeadWrites(message)
	return !o.isWriteStored(heads[0]) && slices.ContainsFunc(heads[1:], func(head modelWrite) bool { return o.isRoundInGap(head.round, gap) })
}

func (o *modelOracle) isRoundInGap(round uint64, gap Gap) bool {
	storedAt := o.network.network.CloseTime(round)
	return !storedAt.Before(gap.Start) && !storedAt.After(gap.End)
}

// In each schedule the servers and the author lose a post, but keep a log entry that reveals the last restore.
func TestModelRequiresANoticeWhileTheLogSurvives(t *testing.T) {
	t.Parallel()
	const a, b = 0, 1
	settle, rollBack := modelAction{kind: "settle"}, modelAction{kind: "rollBackServers"}
	start := []modelAction{
		{"copyProfile", a, b, 1}, {"copyProfile", b, a, 1}, settle, {kind: "copyServers"}, {"post", a, b, 0}, settle, rollBack,
	}
	for name, end := range map[string][]modelAction{
		"reader": {{"restoreBackup", a, b, 0}, {"restoreFiles", b, a, 0}},
		"author": {settle, {"restoreFiles", a, b, 0}, rollBack},
	} {
		t.Run(name, func(t *testing.T) { testutil.RequireNoError(t, checkModelSchedule(slices.Concat(start, end), false)) })
	}
}
