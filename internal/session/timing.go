package session

import (
	"math/rand/v2"
	"time"
)

// timing schedules the steps of a submission as late in the round as is safe, so that the previous
// round's index arrives before the Handler fills this round's slots:
//
//	count slots ──▶ fill ──fill allowance──▶ build, sign, send ──send lead──▶ close
//
// The send lead, which the entry can observe, adapts only to measurements that are the same for real
// slots and cover. The Handler's speed moves only the start of the fill.
type timing struct {
	roundInterval time.Duration
	// spreadOffset is this session's random share of sendSpread.
	spreadOffset time.Duration
	// answerDelay runs from the planned start of the build to the receipt or the refusal.
	answerDelay delayEstimate
	// queueDelay runs from the planned start of the fill to the call of FillSlots.
	queueDelay delayEstimate
	// fillDuration is the running time of the FillSlots calls that returned slots.
	fillDuration delayEstimate
}

func newTiming(roundInterval time.Duration) timing {
	return timing{
		roundInterval: roundInterval,
		spreadOffset:  time.Duration(rand.Float64() * sendSpread * float64(roundInterval)),
		answerDelay:   delayEstimate(roundInterval / 10),
		fillDuration:  delayEstimate(minFillAllowance / 2),
	}
}

func (t *timing) computeSendLead(roundTrip time.Duration) time.Duration {
	delay := min(max(time.Duration(t.answerDelay)*5/4, roundTrip), roundTrip+t.roundInterval)
	return t.spreadOffset + minSendAllowance + delay
}

func (t *timing) computeFillAllowance() time.Duration {
	return min(minFillAllowance+time.Duration(t.queueDelay+t.fillDuration)*5/4, t.getMaxFillAllowance())
}

func (t *timing) getMaxFillAllowance() time.Duration { return t.roundInterval * 3 / 4 }

// delayEstimate follows the recent maximum of a delay.
type delayEstimate time.Duration

// Above maxSlowDecayEstimate, slots are filled before the previous round's index arrives, which adds a
// round to every read. So such an estimate, which an overload or an outage leaves behind, decays quickly.
// So does one that exceeds four times the sample by more than maxSlowDecayExcess.
const (
	maxSlowDecayEstimate = 400 * time.Millisecond
	maxSlowDecayExcess   = 100 * time.Millisecond
)

// addSample decays slowly toward a smaller sample. A larger one at most doubles the estimate (plus a
// constant), so that one leader election does not make the following rounds early.
func (e *delayEstimate) addSample(sample time.Duration) {
	estimate := time.Duration(*e)
	if sample > estimate {
		*e = delayEstimate(min(sample, 2*(estimate+minSendAllowance)))
	} else if estimate > min(maxSlowDecayEstimate, 4*sample+maxSlowDecayExcess) {
		*e = delayEstimate(estimate - (estimate-sample)/2)
	} else {
		*e = delayEstimate(estimate - (estimate-sample)/8)
	}
}
