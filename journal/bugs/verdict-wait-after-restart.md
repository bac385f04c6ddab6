# A restart ended the wait for an earlier attempt's verdict

**Found by** a model, reading the code. Only a test has shown it.

**Symptom.** After moderation answered a resend with `expired`, a restarted client's `WaitVerdict` returned at once without a verdict, although that of the timely attempt could still follow.

**Cause.** The end of that 32 s wait was only in memory.

**Fix.** The report's record stores it, in an optional field. It is compared with the stored round of the last probe, so a wait that has ended stays ended.

**Cost.** A few bytes in such a report's record. After a restart, `WaitVerdict` can block for the rest of the 32 s.

**Test.** `client.TestWaitForAnEarlierVerdictSurvivesARestart`.
