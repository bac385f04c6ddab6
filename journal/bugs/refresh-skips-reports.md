# A member with many open reports never saw the last ones' resolutions

**Found by** a model that wrote none of the code, reading the commands.

**Symptom.** Each open report takes one slot, so a few hundred exceed the timeout of `hush reports`. The command listed nothing, and each repetition probed the same reports.

**Cause.** A refresh served the reports in a fixed order.

**Fix.** It starts with those that were probed longest ago, which the profile now stores. The command [prints the stored reports](verdict-after-absence.md) before it names the timeout.

**Cost.** One more field in each report's record. A refresh of that many reports still takes several runs, or a longer `--timeout`.

**Test.** `client.TestInterruptedRefreshesReachEveryReport`.
