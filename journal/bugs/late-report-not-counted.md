# A report after a warning was not counted

**Found by** a model that wrote none of the code, testing the console.

**Symptom.** A second member reported a message whose sender had been warned. The reporter got the resolution, and the case still showed one report.

**Cause.** Only the paths that reopen or join a case raised the count. This one could not tell a new reporter from a report that is filed again after a change of leader.

**Fix.** A reporter without a [stored answer](missed-resolution.md) is new, and is counted.

**Cost.** It applies from state machine version 3.

**Test.** `state.TestReportAfterAWarningIsCountedOnce`.
