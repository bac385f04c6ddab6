package client

// unsentWork counts what this profile has yet to write. The status, every Flush method and the commands derive from it.
type unsentWork struct {
	// messageCount counts the texts, files and actions without a final state, and unstoredCount those that no recipient can have.
	messageCount, unstoredCount int
	// controlCount counts all else that another member or a moderator waits for. It has no state that its author sees.
	controlCount int
	// hasRecoveryWork means that a setting, the copy of a report or a resend request is unsent. Only this member needs those.
	hasRecoveryWork bool
}

// listUnsentWork includes the steps that are due and not yet queued, so the result is never empty between two steps of one action.
func (t *statusTracker) listUnsentWork() (work unsentWork) {
	for _, entry := range t.outbox.Entries {
		if entry.MessageID.IsZero() {
			work.controlCount++
			continue
		}
		if work.messageCount++; entry.AbandonedState == "" && !entry.IsStored() {
			work.unstoredCount++
		}
	}
	for _, conversation := range t.conversations.ByID {
		if conversation.Group != nil {
			work.controlCount += t.intents.CountDueSteps(conversation)
		}
	}
	for _, report := range t.reports.Open {
		if report.Submitted == nil {
			work.controlCount++
		}
	}
	if t.uploads.HasImmediateUpload() {
		work.controlCount++
	}
	work.controlCount += len(t.admissions.FindAutomaticRequests())
	work.hasRecoveryWork = t.Profile.HasLog && t.Account.HasUnlogged(false) || t.copies.HasDueBackup()
	for _, resend := range t.resends.ByConversation {
		work.hasRecoveryWork = work.hasRecoveryWork || t.resender.IsResendDue(resend, 0)
	}
	return work
}

func (t *statusTracker) isFlushed() bool { return t.listUnsentWork() == unsentWork{} }

// hasOnlyMessages reports whether all unsent work has a state of its own.
func (t *statusTracker) hasOnlyMessages() bool {
	work := t.listUnsentWork()
	return work.controlCount == 0 && !work.hasRecoveryWork
}
