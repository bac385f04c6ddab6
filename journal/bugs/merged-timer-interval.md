# A restore dropped or lengthened the interval of a timer

**Found by** a model that wrote none of the code, reading a fix. It was reproduced in the simulation.

**Symptom.** A restored profile showed a disappearing text without its timer, so the text stayed. In other histories it gave a timer to a text from after the member's withdrawal.

**Cause.** A text disappears if its round lies in [an interval of that timer](timer-chosen-again.md). The replay dropped a logged interval if the next had the same length. If the member chose a timer before the replay, each earlier interval lasted until that choice, even one that the log had ended.

**Fix.** A logged change ends the interval that contains it, and lasts until the next known change. A change counts if its round differs, whatever its length.

**Cost.** None.

**Tests.** `client/recovery_timer_merge_test.go`.
