# A few members can fill the buffer of early submissions

**Found by** a model that wrote none of the code, reading the upload lane. It is **open**.

**Symptom.** About 45 members who each submit 8 times 6 slots for rounds 2 minutes ahead fill a replica's 32 MiB for early submissions (computed). It then refuses every early submission as overloaded, so slow links cannot upload through it. Timely submissions still pass.

**Cause.** A held submission is charged only in its round, and the buffer is given out in the order of arrival.

**Possible fix.** Evict the last submission of the member who holds the most.

**Fixed beside it.** A lane sealed held submissions while its rounds were failing, although failed rounds are free. It now refuses them, and the empty round is a probe.

**Test.** `lane.TestEarlySubmissionsOfFewMembersLeaveCapacityForAnother` is an expected failure. `lane.TestLaneSealsAnAdmittedSubmissionOnlyWhileItsRoundsWork` covers the fixed part.
