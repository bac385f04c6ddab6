# No metric showed that members were throttled during a slow start

**Found by** the model that [added the slow start](entry-collapse.md).

**Symptom.** For up to a minute after an overload, `hush_entry_slot_allowance` was 1,024, which the manual called unthrottled, while members had fewer slots.

**Cause.** The gauge is that of the control group's plan. Each shard replica lowers the allowance afterwards.

**Fix.** Each replica exports what it sends to members, as `hush_entry_published_slot_allowance`, and the manual names that.

**Cost.** One more gauge. An alert on the old one must be changed to see a slow start.

**Test.** `entry.TestMetricShowsTheAllowanceOfASlowStart`.
