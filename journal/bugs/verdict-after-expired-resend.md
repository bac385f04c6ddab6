# `WaitVerdict` returned just before the verdict

**Found by** a model that wrote none of the code, running the tests under the race detector.

**Symptom.** `TestReportWindowAndKeyErasure` failed once: `WaitVerdict` returned a timely report without its verdict.

**Cause.** By reading: the report was resent after its window, during an outage of moderation. The answer `expired` to the resend was read first, and [ended the wait](verdict-after-absence.md).

**Fix.** The wait continues for 32 s after such an answer, with a probe about every 8 s. A later verdict is still read and stored.

**Cost.** The wait for a report that moderation never filed is 32 s longer.

**Test.** `client.TestWaitForAVerdictOutlastsAnEarlierAnswerToTheResend`.
