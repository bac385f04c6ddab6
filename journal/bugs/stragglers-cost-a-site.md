# Slow workers lowered the partition count to half

A model found it, in a run of [the alert](../alert-limits.md) on starved machines.

- **Symptom.** With 18 workers in three sites, P fell from 15 to 7 or 8 for seconds at a time.
- **Cause.** Six stragglers lowered P to 12, which needs only two sites. The stragglers of those two then lowered it again.
- **Fix.** Stragglers lower P only while the round keeps its sites. Unavailable workers can still cause that sequence.
- **Test.** `dataflow.TestStragglersCostNoSite`.
