package session

import (
	"cmp"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"hushmarket.example/hush/internal/base/health"
)

// maxJitterAllowance bounds how much earlier than half a round trip a submission leaves. The entry refuses one that
// arrives more than a second before its round opens.
const maxJitterAllowance = 500 * time.Millisecond

// plan says when the steps of one round's submission start. fillAt depends on the Handler's past work,
// so nothing that the entry can observe is decided at that instant (I10).
type plan struct {
	round                     uint64
	prepareAt, fillAt, sendAt instant
}

// timing schedules the steps of a submission as late in the round as is safe, so that the previous
// round's index arrives before the Handler fills this round's slots:
//
//	count slots ──▶ prepare ──▶ fill ──fill allowance──▶ sign, seal, send ──send lead──▶ close
//
// The send lead, which the entry can observe, adapts only to measurements that are the same for real
// slots and cover. The Handler's speed moves only the start of the fill.
type timing struct {
	roundInterval time.Duration
	// spreadPosition is this session's share of the spread, from 0 to 1.
	spreadPosition float64
	// hasLowDataSpread selects lowDataSendSpread.
	hasLowDataSpread bool
	// refusalLead is positive from a refusal by a full round until the next receipt.
	refusalLead time.Duration
	// answerDelay runs from plan.sendAt to the receipt or the refusal, and transitDelay leaves out the time within the entry.
	answerDelay, transitDelay delayEstimate
	// replicaLead is the last hushpb.ServerFrame.SendLeadMs.
	replicaLead time.Duration
	// queueDelay runs from plan.fillAt to the call of FillSlots.
	queueDelay delayEstimate
	// fillDuration is the running time of the FillSlots calls that returned slots. Until the first, it
	// is 0 and sharedFillDuration applies.
	fillDuration       delayEstimate
	sharedFillDuration *atomic.Int64
}

func newTiming(roundInterval time.Duration, sharedFillDuration *atomic.Int64) timing {
	initialDelay := delayEstimate{Value: roundInterval / 10}
	return timing{roundInterval: roundInterval, spreadPosition: rand.Float64(), answerDelay: initialDelay, transitDelay: initialDelay, sharedFillDuration: sharedFillDuration}
}

// computeSendLead takes the greater of the session's offset in the spread and its transitDelay. With their
// sum, a delay from load would move all members into the previous round's mixing, and so persist.
func (t *timing) computeSendLead(roundTrip time.Duration) time.Duration {
	position, spread := t.spreadPosition, sendSpread
	if t.hasLowDataSpread {
		spread = lowDataSendSpread
	}
	if t.refusalLead > 0 {
		position = 1
	}
	spreadOffset := time.Duration(position * spread * float64(t.roundInterval))
	loadDelay := t.transitDelay.Value - roundTrip - releaseDelay
	oneWayAllowance := releaseDelay + min(roundTrip, roundTrip/2+maxJitterAllowance)
	return minSendAllowance + oneWayAllowance + min(max(spreadOffset, loadDelay)+t.refusalLead+min(t.replicaLead, t.roundInterval/4), t.roundInterval)
}

// drawRefusalLead moves the session ahead of the spread, in a random order among those that were refused. A round
// admits submissions in their order of arrival, so the end of the spread would otherwise be refused in every full round.
func (t *timing) drawRefusalLead() { t.refusalLead = 1 + rand.N(t.roundInterval/16) }

// computeIndexDelay returns how long after reading a submission the entry may delay an index. Under load,
// the submission and the index also wait in queues, which transitDelay includes. The entry sees the
// result, so it is coarse, and a fixed eighth of a round stands for the fill allowance.
func (t *timing) computeIndexDelay(untilNextSend, roundTrip time.Duration) time.Duration {
	margin := t.roundInterval/8 + max(roundTrip, t.transitDelay.Value)
	return max(untilNextSend-margin, 0).Truncate(t.roundInterval / 20)
}

// planSteps prepares while the previous round is mixed. During the spread, a process with many sessions
// needs its cores for sends and replies.
func (t *timing) planSteps(round uint64, now, sendAt instant) plan {
	allowance := min(minFillAllowance+(t.queueDelay.Value+t.getFillDuration())*5/4, t.roundInterval*3/4)
	return plan{round: round, prepareAt: sendAt - t.roundInterval/4 - rand.N(t.roundInterval/16), fillAt: max(sendAt-allowance, now), sendAt: sendAt}
}

func (t *timing) getFillDuration() time.Duration {
	return cmp.Or(t.fillDuration.Value, time.Duration(t.sharedFillDuration.Load()), initialFillDuration)
}

func (t *timing) addFillDuration(sample time.Duration) {
	t.fillDuration.Value = t.getFillDuration()
	addDelaySample(&t.fillDuration, sample)
	t.sharedFillDuration.Store(int64(t.fillDuration.Value))
}

// delayEstimate follows the recent maximum of a delay.
type delayEstimate = health.Estimator[time.Duration]

const (
	// An estimate that exceeds four times the sample by more than maxSlowDecayExcess was left by an overload or an outage.
	maxSlowDecayExcess = 100 * time.Millisecond
	maxEstimateStep    = 20 * time.Millisecond
	// decaySampleCount is about the number of samples over which any other estimate falls.
	decaySampleCount = 8
)

// addDelaySample at most doubles estimate (plus maxEstimateStep), so that one leader election does not make the following rounds early.
func addDelaySample(estimate *delayEstimate, sample time.Duration) {
	gains := health.Peak(decaySampleCount)
	if estimate.Value > 4*sample+maxSlowDecayExcess {
		gains = health.Peak(2)
	}
	estimate.AddSample(min(sample, 2*estimate.Value+maxEstimateStep), gains)
}
