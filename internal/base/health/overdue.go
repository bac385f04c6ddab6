package health

import "time"

// minUsualSize is the input size below which a task's duration hardly depends on it.
const minUsualSize = 1024

// ComputeOverdueTimeout returns how long a task of the usual size may compute before a copy is started. A task that
// needs more than a round interval cannot keep up with the rounds, and a node may pause for MaxSuspicionTimeout.
func ComputeOverdueTimeout(roundInterval time.Duration) time.Duration {
	return max(roundInterval, MaxSuspicionTimeout)
}

// ScaleOverdueTimeout extends timeout in proportion to the excess of a task's size over usualSize, up to maxTimeout.
// Such a task is slow on every node, so a copy would only add to the load.
func ScaleOverdueTimeout(timeout, maxTimeout time.Duration, size, usualSize float64) time.Duration {
	return max(timeout, min(time.Duration(size/max(usualSize, minUsualSize)*float64(timeout)), maxTimeout))
}
