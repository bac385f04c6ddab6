package health

import (
	"cmp"
	"sync"
	"time"
)

const (
	// A node is probed when it has been silent for ProbeInterval during a call. It is suspected once
	// a probe has failed, or the silence has continued for the suspicion timeout.
	ProbeInterval       = 100 * time.Millisecond
	MinSuspicionTimeout = 200 * time.Millisecond
	MaxSuspicionTimeout = time.Second
	ProbeTimeout        = 2 * time.Second
	// silenceHalfLife is the time in which longestSilence halves.
	silenceHalfLife = 15 * time.Second
	// confirmationMargin lengthens the suspicion timeout for a decision that many callers take about the same
	// node, because a false suspicion on any of them repeats a task.
	confirmationMargin = 150 * time.Millisecond
	// DetectionDelay is the least time from a node's failure, during a call, to its suspicion.
	DetectionDelay = ProbeInterval + MinSuspicionTimeout
	// ConfirmationTimeout is the least silence after which a node is unresponsive.
	ConfirmationTimeout = MinSuspicionTimeout + confirmationMargin
	// warmupDuration is how long after an outage a node is asked only after the other responsive ones.
	warmupDuration = 2 * time.Second
	// idleProbeInterval keeps the connection to an unused node, and its route, in use.
	idleProbeInterval = 10 * time.Second
)

// Detector is the failure detector for one node. It is safe for concurrent use.
//
// A false suspicion repeats a task, which adds load and so causes more of them. The detector therefore
// takes any received byte as a sign of life, because a probe can queue behind bulk data, and it
// lengthens its timeout after silences that ended.
type Detector struct {
	// Site is the node's label. It does not change.
	Site string

	mutex                  sync.Mutex
	lastRead, watchEnd     time.Time
	probeStart             time.Time
	isProbing, probeFailed bool
	// unansweredSince is the start of the first probe after lastRead, if it is later than that.
	unansweredSince time.Time
	// reportTime is that of the last RecordSuspicionReport.
	reportTime time.Time
	// minRoundTrip is the duration of the shortest probe, or 0.
	minRoundTrip time.Duration
	// answerCount counts the answered probes. The first also waits for the connection, and so overstates the round trip.
	answerCount int
	// longestSilence follows the longest that the node has kept a probe waiting, as of longestSilenceEnd.
	longestSilence    time.Duration
	longestSilenceEnd time.Time
	// slowSilence follows the silences of ProbeInterval or more, the last of which ended at slowSilenceEnd.
	slowSilence    time.Duration
	slowSilenceEnd time.Time
	// overloadMargin is that of the last Survey.
	overloadMargin time.Duration
	isAvoided      bool
	// availableSince is the end of the last avoidance, or of the warm-up after the last outage.
	availableSince time.Time
}

// RecordRead records that bytes from the node have arrived.
func (d *Detector) RecordRead(now time.Time) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	silence, recalled := d.measureSilence(now), d.recallSilence(now)
	if d.lastRead.IsZero() && silence < MaxSuspicionTimeout {
		silence = 0 // The first answer waits for a handshake, over a round trip that is not known yet.
	}
	if silence >= MaxSuspicionTimeout+d.overloadMargin || d.probeFailed {
		// That was a pause, a partition or a restart, and says nothing about the node's load.
		d.availableSince = now.Add(warmupDuration)
	} else if silence > recalled {
		// Load causes many silences. One short pause must not delay the detection of the next failure.
		d.longestSilence, d.longestSilenceEnd = min(silence, recalled+ProbeInterval), now
	}
	if silence >= ProbeInterval && !d.probeFailed {
		// A caller that was itself paused or cut off gets one slow answer from every node.
		d.slowSilence, d.slowSilenceEnd = min(silence, d.recallSlowSilence(now)+ConfirmationTimeout), now
	}
	d.lastRead = now
}

// measureSilence returns how long the node has owed an answer and sent nothing. No answer is owed before a round trip.
func (d *Detector) measureSilence(now time.Time) time.Duration {
	if !d.isProbing {
		return 0
	}
	return min(now.Sub(d.probeStart)-d.minRoundTrip, now.Sub(d.lastRead))
}

// recallSilence returns longestSilence, halved for each silenceHalfLife of its age.
func (d *Detector) recallSilence(now time.Time) time.Duration {
	return Decay(d.longestSilence, now.Sub(d.longestSilenceEnd).Truncate(silenceHalfLife), silenceHalfLife)
}

// recallSlowSilence returns slowSilence, or 0 from slowAnswerWindow after its end.
func (d *Detector) recallSlowSilence(now time.Time) time.Duration {
	if now.Sub(d.slowSilenceEnd) >= slowAnswerWindow {
		return 0
	}
	return d.slowSilence
}

// StartProbe reports whether a probe is due. If so, the caller sends one, and calls FinishProbe within ProbeTimeout.
func (d *Detector) StartProbe(now time.Time) bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.isProbing || now.Sub(d.probeStart) < ProbeInterval || !d.probeFailed && now.Sub(d.lastRead) < ProbeInterval {
		return false
	}
	if d.isProbing, d.probeStart = true, now; !d.unansweredSince.After(d.lastRead) {
		d.unansweredSince = now
	}
	return true
}

// FinishProbe reports whether the probe has failed. One that timed out behind other data has not.
func (d *Detector) FinishProbe(now time.Time, isAnswered bool) (hasFailed bool) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	duration := now.Sub(d.probeStart)
	if isAnswered {
		d.minRoundTrip, d.answerCount = min(cmp.Or(d.minRoundTrip, duration), duration), d.answerCount+1
	}
	isBusy := duration >= ProbeTimeout && now.Sub(d.lastRead) < MinSuspicionTimeout
	d.isProbing, d.probeFailed = false, !isAnswered && !isBusy
	return d.probeFailed
}

// GetMinRoundTrip returns the duration of the shortest probe, or 0.
func (d *Detector) GetMinRoundTrip() time.Duration {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.minRoundTrip
}

// IsSuspected reports whether a call that waits for the node should also ask another.
func (d *Detector) IsSuspected(now time.Time) bool { return d.isSilentFor(now, 0) }

// IsUnresponsive is IsSuspected, confirmed by a longer silence.
func (d *Detector) IsUnresponsive(now time.Time) bool { return d.isSilentFor(now, confirmationMargin) }

func (d *Detector) isSilentFor(now time.Time, margin time.Duration) bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	timeout := MinSuspicionTimeout
	if d.reportTime.After(d.lastRead) {
		timeout, margin = ProbeInterval, 0
	}
	return d.probeFailed || d.measureSilence(now) >= margin+d.overloadMargin+min(timeout+2*d.recallSilence(now), MaxSuspicionTimeout)
}

// RecordSuspicionReport records that another caller suspects the node. Until the next read, a short silence confirms that.
// A report alone causes no suspicion, because the reporter's own link may be at fault.
func (d *Detector) RecordSuspicionReport(now time.Time) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.reportTime = now
}

// HasFailedProbe reports whether the last probe was refused or timed out.
func (d *Detector) HasFailedProbe() bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.probeFailed
}

// SetAvoided records whether the node asks to be avoided.
func (d *Detector) SetAvoided(now time.Time, isAvoided bool) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.isAvoided && !isAvoided {
		d.availableSince = selectLater(d.availableSince, now)
	}
	d.isAvoided = isAvoided
}

// IsAvoided returns the last argument of SetAvoided.
func (d *Detector) IsAvoided() bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.isAvoided
}

// WasUnavailable reports whether the node has been avoided, or warming up after an outage, since workStart. Work that
// began then has its state on another node.
func (d *Detector) WasUnavailable(workStart time.Time) bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return workStart.Before(d.availableSince)
}

// WatchUntil asks for a background probe after each long silence, until end.
func (d *Detector) WatchUntil(end time.Time) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.watchEnd = end
}

// IsBackgroundProbeDue takes the silence after which a watched node is probed. A failed node is watched too,
// so that all callers learn of its return at about the same time.
func (d *Detector) IsBackgroundProbeDue(now time.Time, maxSilence time.Duration) bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	probeAge := now.Sub(d.probeStart)
	return probeAge >= idleProbeInterval || d.answerCount == 1 && !d.probeFailed ||
		(d.probeFailed || now.Before(d.watchEnd)) && min(probeAge, now.Sub(d.lastRead)) >= maxSilence
}

func selectLater(first, second time.Time) time.Time {
	if first.After(second) {
		return first
	}
	return second
}
