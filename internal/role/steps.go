package role

import (
	"context"
	"time"

	"hushmarket.example/hush/internal/base/notify"
)

// stepRetryDelay separates the attempts of a background step that failed.
const stepRetryDelay = 100 * time.Millisecond

// RetryStep calls step until it succeeds or ctx ends. It logs an error unless it repeats the previous one.
func (e *Environment) RetryStep(ctx context.Context, description string, step func(context.Context) error) {
	var previous string
	for err := step(ctx); err != nil && notify.Sleep(ctx, stepRetryDelay) == nil; err = step(ctx) {
		if err.Error() != previous {
			e.Logger.Warn("step failed and is being retried", "step", description, "error", err)
		}
		previous = err.Error()
	}
}

// RepeatStep calls step, which must block until it has work, until ctx ends.
func (e *Environment) RepeatStep(ctx context.Context, description string, step func(context.Context) error) {
	for ctx.Err() == nil {
		e.RetryStep(ctx, description, step)
	}
}
