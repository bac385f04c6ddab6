package dataflow

import "math"

// SuspendSlowCopies acts as if a copy of an overdue task had just been no faster than the original.
func (e *Engine) SuspendSlowCopies() { e.nextSlowHedgeRound.Store(math.MaxUint64) }
