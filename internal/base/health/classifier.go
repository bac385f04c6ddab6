package health

import (
	"slices"
	"time"
)

const (
	// windowSize is the number of samples whose median is a node's lag.
	windowSize = 7
	// toleratedSampleCount samples of an outlier's window may be low. With more, the node may only be busy for part of each round.
	toleratedSampleCount = 2
	// A node is an outlier if its lag exceeds MinOutlierLag, and outlierRatio times each peer's.
	MinOutlierLag = 25 * time.Millisecond
	outlierRatio  = 8
	// MaxLag caps a sample. So a node is no outlier while a peer's lag is MinOutlierLag or more: that
	// peer has no capacity for its work.
	MaxLag = outlierRatio * MinOutlierLag
	// Without work, a slow node may have no lag. So it stays avoided for holdPerSample after each sample
	// at which it was an outlier, up to a total of maxHold.
	holdPerSample = 3 * time.Second
	maxHold       = 30 * time.Second
	// ejectionScore exceeds the number of samples for which a lag outlasts its cause.
	ejectionScore = 8
)

// Level says how much of its work a node leaves to its peers.
type Level int32

const (
	// LevelNormal is the level of a node that does its share.
	LevelNormal Level = iota
	// LevelAvoided means that the node leads no group, and is asked last for tasks, calls and streams.
	LevelAvoided
	// LevelEjected means that the node is an outlier even without that work. It also disconnects its
	// members, which costs each of them a handshake.
	LevelEjected
)

// window holds the latest values, oldest first.
type window [windowSize]time.Duration

func (w *window) addValue(value time.Duration) {
	copy(w[:], w[1:])
	w[windowSize-1] = value
}

// selectValue returns the value at index, in ascending order.
func (w *window) selectValue(index int) time.Duration {
	sorted := *w
	slices.Sort(sorted[:])
	return sorted[index]
}

// Classifier derives a node's Level from its lag samples.
type Classifier struct {
	// IsBursty means that the node's own work fills its cores and links for part of each round. It is then an outlier only
	// if every sample of the window is high. Otherwise its work would move to another node, and make that an outlier.
	IsBursty bool

	samples, peerLags window
	holdEnd           time.Time
	// outlierLag is the greatest lag since the hold began.
	outlierLag time.Duration
	// score rises by 1 with each sample at which the node is an outlier, and falls by 1 with each without lag.
	score int
}

// ComputeLag returns the median of the recent samples.
func (c *Classifier) ComputeLag() time.Duration { return c.samples.selectValue(windowSize / 2) }

// AddSample returns the new level. peerLag is that of the slower peer, or MaxLag if one is unreachable.
func (c *Classifier) AddSample(now time.Time, sample, peerLag time.Duration) Level {
	c.samples.addValue(min(sample, MaxLag))
	c.peerLags.addValue(peerLag)
	lag := c.samples.selectValue(toleratedSampleCount)
	if c.IsBursty {
		lag = c.samples.selectValue(0)
	}
	// The comparison covers the whole window, or the last node to recover from a common stall would be an outlier.
	switch {
	case lag > max(MinOutlierLag, outlierRatio*slices.Max(c.peerLags[:])):
		if !now.Before(c.holdEnd) {
			c.outlierLag = 0
		}
		c.outlierLag = max(c.outlierLag, lag)
		c.holdEnd = now.Add(min(max(c.holdEnd.Sub(now), 0)+holdPerSample, maxHold))
		c.score = min(c.score+1, 2*ejectionScore)
	case peerLag >= max(MinOutlierLag, lag):
		// The peer now has this node's work too. It is the worse choice only if it lags as much as this node did with its own.
		if c.score = 0; peerLag >= c.outlierLag {
			c.holdEnd = now
		}
	case lag <= MinOutlierLag:
		c.score = max(c.score-1, 0)
	}
	switch {
	case c.score >= ejectionScore:
		return LevelEjected
	case now.Before(c.holdEnd):
		return LevelAvoided
	default:
		return LevelNormal
	}
}
