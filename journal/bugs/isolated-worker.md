# One worker that could not dial its control replicas stopped delivery

**Found by** a model that wrote none of the code, testing partial partitions. It was seen once, and then repeated with two workers and two partitions.

**Symptom.** Hop 2's worker could not open connections to the control replicas, which still reached it. No text was delivered for the 20 s of the cut, and a later cut cost 12 s.

**Cause.** The worker could not bind its input, and told its consumers so with the same flag as an overdue task. Consumers stop copying overdue tasks for 30 s once a copy has been no faster than the original, because they take that for overload. They then ignored the isolation too. A task that had been reported overdue never reported it at all.

**Fix.** Isolation has its own flag, and always starts a copy at once.

**Cost.** One field, which an earlier release ignores. A false suspicion of all of an input's sources now starts a copy even under overload.

**Test.** `TestIsolatedTaskIsCopiedWhileSlowTasksAreNot` in `internal/dataflow`.
