package dataflow

import (
	"context"
	"testing"
	"time"

	"hushmarket.example/hush/internal/protocol/directory"
)

func TestOverdueTimeoutGrowsOnlyForAnOversizedTask(t *testing.T) {
	engine := &Engine{store: &directory.Store{Network: &directory.Network{RoundInterval: 500 * time.Millisecond, RoundTimeout: 10 * time.Second}}}
	for _, test := range []struct {
		usualCount, elementCount uint32
		expected                 time.Duration
	}{
		{0, 1000, time.Second},
		{30_000, 3000, time.Second},
		{30_000, 30_000, time.Second},
		{2000, 6000, 3 * time.Second},
		{2000, 60_000, 5 * time.Second},
	} {
		running := newExecution()
		running.usualElementCount = float64(test.usualCount)
		for range 2 {
			addInputElements(context.WithValue(t.Context(), executionKey{}, running), test.elementCount/2)
		}
		if actual := engine.scaleOverdueTimeout(running); actual != test.expected {
			t.Errorf("%+v: timeout is %v", test, actual)
		}
	}
}
