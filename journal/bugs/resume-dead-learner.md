# `node resume` failed if a learner was dead

**Found by** a model that wrote none of the code, testing storage.

**Symptom.** The command timed out.

**Cause.** Recovery counted the learner as a silent voter.

**Fix.** It counts only voters.

**Cost.** None.

**Test.** `consensus.TestTrustedVotersResumeWithoutADeadLearner`.
