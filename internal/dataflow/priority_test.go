package dataflow

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestReplyWaitsForForwardTasksWithinItsBounds(t *testing.T) {
	const maxDelay = 150 * time.Millisecond
	for name, test := range map[string]struct {
		// Each task begins and ends at these times. The reply is ready at 1 ms.
		tasks    [][2]time.Duration
		expected time.Duration
	}{
		"no task":           {nil, time.Millisecond},
		"overlapping tasks": {[][2]time.Duration{{0, 40 * time.Millisecond}, {30 * time.Millisecond, 70 * time.Millisecond}}, 70 * time.Millisecond},
		"stalled task":      {[][2]time.Duration{{0, time.Second}}, maxDelay},
		"overload":          {[][2]time.Duration{{0, time.Second}, {100 * time.Millisecond, time.Second}}, time.Millisecond + maxDelay},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				var activity forwardActivity
				start := time.Now()
				for _, task := range test.tasks {
					time.AfterFunc(task[0], func() { time.AfterFunc(task[1]-task[0], activity.beginTask(maxDelay)) })
				}
				time.Sleep(time.Millisecond)
				if activity.waitUntilIdle(t.Context(), maxDelay); time.Since(start) != test.expected {
					t.Errorf("the reply left after %v, expected %v", time.Since(start), test.expected)
				}
			})
		})
	}
}
