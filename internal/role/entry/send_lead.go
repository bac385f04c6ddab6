package entry

import (
	"cmp"
	"sync"
	"time"

	"hushmarket.example/hush/internal/base/health"
)

// Every round waits for the replica whose admissions commit last. So a replica that is short of CPU asks its own
// members to send earlier, instead of delaying all others. They all move by the same time, which leaves the
// replica's queue, and so the measurement, as it was. See journal/seal-timing.md.

// leadGains make the lead cover about four rounds in five.
var leadGains = health.Gains{Rise: 1.0 / 4, Fall: 1.0 / 16}

// leadEstimator computes hushpb.ServerFrame.SendLeadMs. The zero value is ready to use.
type leadEstimator struct {
	mutex sync.Mutex
	lead  health.Estimator[time.Duration]
	// round is the newest one with a sample. lastCommit is the time from its close to its last commit.
	round      uint64
	lastCommit time.Duration
	// minCommitDelay is the least of that round. Distance and disks delay every commit, and every replica alike.
	minCommitDelay time.Duration
}

// commitSample describes one committed batch. Its times are relative to its round's close.
type commitSample struct {
	round                    uint64
	firstArrival, commitTime time.Duration
	commitDelay              time.Duration
}

func (e *leadEstimator) getLead() time.Duration {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	return e.lead.Value
}

// observeCommit ignores a batch whose members all sent later than they were asked to, so they cannot raise the lead.
func (e *leadEstimator) observeCommit(sample commitSample, maxLead time.Duration) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if sample.round < e.round || sample.firstArrival > -e.lead.Value {
		return
	}
	if sample.round > e.round {
		if e.round != 0 {
			needed := e.lead.Value + e.lastCommit - e.minCommitDelay - (sealDelay - readDelay)
			e.lead.AddSample(min(max(needed, 0), maxLead), leadGains)
		}
		e.round, e.lastCommit, e.minCommitDelay = sample.round, sample.commitTime, 0
	}
	e.lastCommit, e.minCommitDelay = max(e.lastCommit, sample.commitTime), min(cmp.Or(e.minCommitDelay, sample.commitDelay), sample.commitDelay)
}

// observeBatch follows the commit of batch, which took commitDelay.
func (a *admitter) observeBatch(batch []*submission, commitDelay time.Duration) {
	oldest := batch[0]
	if oldest.heldDuration > 0 {
		return // The round opened late, which no lead remedies.
	}
	age := a.log.measureAge(oldest.Round)
	a.lead.observeCommit(commitSample{oldest.Round, age - time.Since(oldest.received), age, commitDelay}, a.env.Network.RoundInterval/4)
}
