package state

// HasDueTimers reports whether a RunTimers command at nowUnixMs would change the state.
func (v *View) HasDueTimers(nowUnixMs uint64) bool {
	key, _ := findFirst(v.scanDueRepeats(nowUnixMs))
	fallbackKey, _ := findFirst(v.scanDueFallbacks(nowUnixMs))
	return key != nil || fallbackKey != nil || v.isAdmissionTimeDue(nowUnixMs) || v.isHeartbeatDue(nowUnixMs) || v.isListOutdated(nowUnixMs)
}

func (t *transaction) runTimers() {
	t.recordHeartbeat(t.command.GetRunTimers().IsAfterStart)
	t.startRepeatReviews()
	t.endSuspensions()
	t.applyFallbackExpiries()
	t.publishAdmissionTime()
	if t.command.Version >= 3 && t.isListOutdated(t.command.UnixMs) {
		t.advanceListVersion()
	}
}
