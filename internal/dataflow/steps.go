package dataflow

import (
	"context"

	"hushmarket.example/hush/internal/base/steptrace"
)

// The steps of a round that are not tasks. A task's step is named by FormatStage.
const (
	// StageStep is a mailbox shard's fetch and staging of its writes.
	StageStep = "stage"
	// IndexStep runs from an entry replica's receipt of a decision until it has passed the indexes to its connections.
	IndexStep = "index"
	// AnswerStep passes a lane's replies to its connections.
	AnswerStep = "answer"
)

// StartStep is steptrace.Recorder.StartStep for a round of the engine's class.
func (e *Engine) StartStep(ctx context.Context, round uint64, name string, partition uint32) (_ context.Context, end func(error)) {
	key := steptrace.Key{Class: e.class.String(), Round: round, Name: name, Partition: partition}
	return e.steps.StartStep(ctx, key, e.store.Network.CloseTime(round))
}

// TraceSends runs send as a step that writes to recipientCount members.
func (e *Engine) TraceSends(ctx context.Context, round uint64, name string, partition uint32, recipientCount int, send func()) {
	ctx, endStep := e.StartStep(ctx, round, name, partition)
	defer endStep(nil)
	defer steptrace.StartActivity(ctx, steptrace.Transfer)()
	steptrace.AddInput(ctx, recipientCount, 0)
	send()
}

// ListSteps is steptrace.Recorder.ListRecords for all of this node's classes.
func (e *Engine) ListSteps(afterSequence uint64) []steptrace.Record {
	return e.steps.ListRecords(afterSequence)
}
