package entry

import (
	"testing"
	"time"
)

func TestSendLeadCoversOnlyTheReplicasOwnQueue(t *testing.T) {
	const maxLead, ms = 125 * time.Millisecond, time.Millisecond
	for name, test := range map[string]struct {
		// The last batch arrives lateness after the members were asked to send it, and then waits queueDelay.
		commitDelay, queueDelay, lateness, expected time.Duration
	}{
		"an idle replica":      {3 * ms, 10 * ms, 0, 0},
		"a distant leader":     {88 * ms, 10 * ms, 0, 0},
		"a busy replica":       {3 * ms, 75 * ms, 0, 60 * ms},
		"an overloaded one":    {3 * ms, 400 * ms, 0, maxLead},
		"members who are late": {3 * ms, 10 * ms, 150 * ms, 0},
	} {
		var estimator leadEstimator
		runRounds := func(first uint64, queueDelay time.Duration) time.Duration {
			for round := first; round < first+100; round++ {
				estimator.observeCommit(commitSample{round, -400 * ms, test.commitDelay - 400*ms, test.commitDelay}, maxLead)
				arrival := test.lateness - estimator.getLead()
				estimator.observeCommit(commitSample{round, arrival, arrival + queueDelay + test.commitDelay, test.commitDelay}, maxLead)
			}
			return estimator.getLead().Round(ms)
		}
		if lead := runRounds(1, test.queueDelay); lead != test.expected {
			t.Errorf("%s: the lead is %v, expected %v", name, lead, test.expected)
		}
		if lead := runRounds(101, 0); lead != 0 {
			t.Errorf("%s: without a queue, the lead is %v, expected 0", name, lead)
		}
	}
}
