package state

import (
	"cmp"
	"iter"
	"slices"

	"google.golang.org/protobuf/proto"

	"hushmarket.example/hush/internal/protocol/hushpb"
)

const (
	stateEscalated = hushpb.CaseState_CASE_STATE_ESCALATED
	stateOpen      = hushpb.CaseState_CASE_STATE_OPEN
	stateClosed    = hushpb.CaseState_CASE_STATE_CLOSED

	// maxDeletedCases bounds the work of one Expire command.
	maxDeletedCases = 1000
)

// buildTimePrefix returns where unixMs falls among the cases of a state. Unresolved cases ascend by
// due time, and closed cases descend by closing time.
func buildTimePrefix(state hushpb.CaseState, unixMs uint64) []byte {
	if state == stateClosed {
		unixMs = ^unixMs
	}
	return caseTable.buildKey([]byte{byte(state)}, encodeUint64(unixMs))
}

func buildCaseKey(c *hushpb.Case) []byte {
	if c.State == stateClosed {
		return append(buildTimePrefix(c.State, c.ClosedUnixMs), c.Id...)
	}
	return append(buildTimePrefix(c.State, c.DueUnixMs), c.Id...)
}

func buildSenderPrefix(sender string) []byte {
	return senderCaseTable.buildKey([]byte(sender), []byte{0})
}

// buildSenderCaseKey ends with the case's urgency: state, encodeUrgency, time and ID.
func buildSenderCaseKey(c *hushpb.Case) []byte {
	return slices.Concat(buildSenderPrefix(c.Message.GetSender()), []byte{byte(c.State)}, encodeUrgency(c), buildCaseKey(c)[2:])
}

// FindExistingCases reports for each of ids whether its case exists.
func (v *View) FindExistingCases(ids []string) map[string]bool {
	keys, exists := make([][]byte, len(ids)), make(map[string]bool, len(ids))
	for index, id := range ids {
		keys[index] = caseIDTable.buildKey([]byte(id))
	}
	v.prefetchKeys(slices.Clone(keys))
	for index, id := range ids {
		exists[id] = v.getBytes(keys[index]) != nil
	}
	return exists
}

func (v *View) findCase(id string) *hushpb.Case {
	if key := v.getBytes(caseIDTable.buildKey([]byte(id))); key != nil {
		return get[hushpb.Case](v, key)
	}
	return nil
}

// buildEvidenceKey orders the large evidence rows by time, which spares compactions from rewriting them.
func buildEvidenceKey(c *hushpb.Case) []byte {
	return evidenceTable.buildKey(encodeUint64(c.Message.GetRound()), []byte(c.Id))
}

// fileReports prefetches the rows that a new case reads, which are otherwise half of its serial cost.
func (t *transaction) fileReports(reports []*hushpb.FiledReport) {
	var keys [][]byte
	copyKeys := make([][]byte, len(reports))
	for index, report := range reports {
		if t.command.Version >= 3 {
			copyKeys[index] = buildCopyKey(report.Case.Message, report.Evidence)
		}
		if copyKeys[index] != nil {
			keys = append(keys, copyKeys[index])
		}
		sender := []byte(report.Case.Message.GetSender())
		keys = append(keys, caseIDTable.buildKey([]byte(report.Case.Id)), memberTable.buildKey(sender), senderTable.buildKey(sender), buildAnswerKey(report.Reporter))
	}
	t.prefetchKeys(keys)
	caseIDs := map[string]string{} // Only a command's first report of a message has evidence.
	for index, report := range reports {
		id := report.Case.Id
		if caseIDs[id] == "" {
			caseIDs[id] = t.resolveCaseID(report, copyKeys[index])
		}
		report.Case.Id = caseIDs[id]
		t.fileReport(report)
	}
}

// fileReport opens, joins or reopens a case. A report without evidence is dropped if its case has expired.
func (t *transaction) fileReport(report *hushpb.FiledReport) {
	t.spendToken(report)
	filed, storedAnswer := report.Case, t.findStoredAnswer(report.Reporter)
	previous := t.findCase(filed.Id)
	switch {
	case t.isReporterResolved(previous, report.Reporter, storedAnswer):
	case previous != nil && storedAnswer == nil && t.wasFiledByEarlierVersion(report):
		return
	case previous.GetState() == stateClosed:
		t.fileLateReport(previous, report)
	case previous != nil:
		t.joinCase(previous, report)
	case report.Evidence != nil:
		filed.State, filed.ReportCount = stateOpen, 1
		t.recordWrittenTime(filed, report)
		t.putMessage(buildEvidenceKey(filed), report.Evidence)
		t.putMessage(buildReporterKey(filed.Id, report.Reporter.AnswerSecret), report.Reporter)
		if filed.Message.Sender != "" {
			t.restoreMember(report.SenderKey)
		}
		t.replaceCase(nil, filed)
	default:
		return
	}
	if storedAnswer == nil {
		t.storeAnswer(report.Reporter, 0)
		t.recordCopySeed(cmp.Or(previous, filed), report)
	}
}

// joinCase can only raise the urgency and advance the due time of an unresolved case.
func (t *transaction) joinCase(previous *hushpb.Case, report *hushpb.FiledReport) {
	updated, filed, isReopened := proto.CloneOf(previous), report.Case, previous.ReopenCount > 0
	// A report of an earlier review is filed again after a change of leader, and was counted then.
	if t.addReporter(formatReviewID(updated), report.Reporter) && (!isReopened || report.WrittenUnixMs > getReviewedTime(previous)) {
		countReport(updated, report)
	}
	raiseUrgency(updated, filed)
	t.recordWrittenTime(updated, report)
	if !isReopened {
		updated.ReportedUnixMs = min(updated.ReportedUnixMs, filed.ReportedUnixMs)
		updated.DueUnixMs = min(updated.DueUnixMs, filed.DueUnixMs)
	}
	t.replaceCase(previous, updated)
}

// replaceCase is the one writer of caseTable and its indexes. previous is nil for a new case, and
// updated is nil to delete one. previous must be as it is stored.
func (t *transaction) replaceCase(previous, updated *hushpb.Case) {
	t.countCase(previous, -1)
	t.countCase(updated, 1)
	t.indexSentOrder(previous, updated)
	if previous != nil && updated != nil && previous.Category == updated.Category &&
		slices.Equal(buildSenderCaseKey(previous), buildSenderCaseKey(updated)) {
		t.putMessage(buildCaseKey(updated), updated)
		return
	}
	if previous != nil {
		t.deleteKey(buildCaseKey(previous))
		t.deleteKey(caseIDTable.buildKey([]byte(previous.Id)))
		t.deleteKey(buildSenderCaseKey(previous))
		t.Totals.CaseCounts[previous.State]--
		t.dequeueCase(previous)
	}
	if updated != nil {
		key := buildCaseKey(updated)
		t.putMessage(key, updated)
		t.putBytes(caseIDTable.buildKey([]byte(updated.Id)), key)
		t.putBytes(buildSenderCaseKey(updated), key)
		t.Totals.CaseCounts[updated.State]++
		t.enqueueCase(updated)
	}
}

func (v *View) scanClosedBefore(unixMs uint64) iter.Seq2[[]byte, []byte] {
	return v.scanRange(computePrefixEnd(buildTimePrefix(stateClosed, unixMs)), computePrefixEnd(caseTable.buildKey()))
}

// HasCaseClosedBefore reports whether an Expire command with this start time has a case to delete.
func (v *View) HasCaseClosedBefore(unixMs uint64) bool {
	key, _ := findFirst(v.scanClosedBefore(unixMs))
	return key != nil
}

// deleteClosedCases deletes only cases whose messages' keys are erased, so no replay can reopen them.
func (t *transaction) deleteClosedCases(beforeUnixMs uint64) {
	deletedCount := 0
	for _, value := range t.scanClosedBefore(beforeUnixMs) {
		closed := decode[hushpb.Case](t.View, value)
		if t.getBytes(buildRepeatKey(closed)) != nil {
			continue
		}
		t.replaceCase(closed, nil)
		t.deleteAnsweredReporters(closed)
		t.deleteCopyKey(closed)
		t.deleteFiles(closed)
		t.deleteKey(buildEvidenceKey(closed))
		if deletedCount++; deletedCount == maxDeletedCases {
			return
		}
	}
}
