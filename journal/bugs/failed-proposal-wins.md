# A failed proposal could revert a later topology

**Found by** a model that wrote none of the code, reading [the fix of concurrent edits](concurrent-publish.md). Only a test has shown it.

**Symptom.** A proposal of version 3, based on version 1, was interrupted. Another directory published version 2. Its next edit lost to the old proposal, which reverted version 2.

**Cause.** A replica held its first proposal of each version, whatever it was based on.

**Fix.** It holds a proposal only against others with the same base. There an interrupted proposal must still win, because its proposer may have adopted it. The later command then fails, and keeps its edit.

**Cost.** None.

**Test.** `server.TestFailedProposalDoesNotSupersedeALaterVersion`.
