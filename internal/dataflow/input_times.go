package dataflow

import (
	"context"
	"slices"
	"time"

	"hushmarket.example/hush/internal/protocol/hushpb"
)

// maxInputTimeCount covers both forward stages of every round in memory.
const maxInputTimeCount = 2 * maxRoundCount

// InputTime is when a forward task had processed more than half of its input parts. A slow source delays one part,
// and a slow consumer all of them, so this time shows the speed of the node that ran the task.
type InputTime struct {
	Round uint64
	Stage hushpb.Stage
	Time  time.Time
}

// ListInputTimes returns those of this node's recent Peel and Shuffle tasks, oldest first.
func (e *Engine) ListInputTimes() []InputTime {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	return slices.Clone(e.inputTimes)
}

// recordInputTime does nothing unless a forward task runs under ctx.
func (e *Engine) recordInputTime(ctx context.Context, round uint64) {
	if running, isTask := ctx.Value(executionKey{}).(*execution); isTask && isForwardStage(running.stage) {
		e.mutex.Lock()
		defer e.mutex.Unlock()
		e.inputTimes = append(e.inputTimes[max(len(e.inputTimes)+1-maxInputTimeCount, 0):], InputTime{round, running.stage, time.Now()})
	}
}

func isForwardStage(stage hushpb.Stage) bool { return stage == Peel || stage == Shuffle }
