package state

// HasDueTimers reports whether a RunTimers command at nowUnixMs would change the state.
func (v *View) HasDueTimers(nowUnixMs uint64) bool {
	key, _ := findFirst(v.scanDueRepeats(nowUnixMs))
	return key != nil || v.isAdmissionTimeDue(nowUnixMs)
}

func (t *transaction) runTimers() {
	t.startRepeatReviews()
	t.publishAdmissionTime()
}
