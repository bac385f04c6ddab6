# A report that spanned a loss was `submitted` and never assembled

**Found by** a model that wrote none of the code, testing faults. It was reproduced in the simulation.

**Symptom.** Moderation got the report only with the next resend, which was 512 s later in that run.

**Cause.** The attempt in progress kept the acknowledgements of lost rounds.

**Fix.** Such an attempt starts again.

**Cost.** Its fragments are written once more.

**Test.** `client.TestReportThatSpansARollbackIsWrittenWhole`.
