// Package health holds the rules that judge a node slow or dead, and the estimator that smooths measurements.
//
//	Detector    a caller's view of one node: silent, suspected, or to be asked last
//	Survey      a caller's view of all nodes: overloaded, or a whole site down
//	Classifier  a node's view of itself: much slower than its peers
//	Ranking     a control replica's view of the workers: persistently later than the median
//	overdue.go  a node's view of one task: computing for too long
//	Recovery    a node's view of itself: catching up after an outage
//
// It has no clock and no socket: its callers take the samples. Its results decide only which
// node is asked, so no safety property depends on them.
package health

import (
	"math"
	"time"
)

// Gains are the weights of a sample that is above an estimate, and of one that is below it.
type Gains struct{ Rise, Fall float64 }

// Mean returns the gains of a moving average over about sampleCount samples.
func Mean(sampleCount float64) Gains { return Gains{1 / sampleCount, 1 / sampleCount} }

// Peak returns the gains of an estimate that rises at once, and falls over about sampleCount samples.
func Peak(sampleCount float64) Gains { return Gains{1, 1 / sampleCount} }

// Estimator is an exponentially weighted estimate. It is not safe for concurrent use.
type Estimator[T time.Duration | float64] struct{ Value T }

// AddSample moves Value toward sample.
func (e *Estimator[T]) AddSample(sample T, gains Gains) {
	gain := gains.Fall
	if sample > e.Value {
		gain = gains.Rise
	}
	e.Value += T(gain * float64(sample-e.Value))
}

// Decay returns value, halved for each halfLife of age. It is for a measurement that no later sample may replace.
func Decay[T time.Duration | float64](value T, age, halfLife time.Duration) T {
	return T(float64(value) * math.Exp2(-float64(max(age, 0))/float64(halfLife)))
}
