# A client did not notice an outage

**Found by** a model that wrote none of the code, testing recorded limits.

**Symptom.** It was online and not stalled.

**Cause.** Only a submission started the stall timer.

**Fix.** The entry tells every member when commits stop and resume.

**Cost.** A new field of `ServerFrame`.

**Test.** `session.TestMemberWithoutSubmissionsLearnsOfAStall`.
