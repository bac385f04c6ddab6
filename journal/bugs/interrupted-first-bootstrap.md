# An interrupted first `node bootstrap` could not be repeated

**Found by** a model that wrote none of the code, testing the operator's tools.

**Symptom.** On a node with several Raft groups, the repetition failed with "already holds a replica".

**Cause.** The command could not tell its own unfinished work from a replica that had run.

**Fix.** It keeps a marker with its arguments until it has finished, or the node starts. With the same arguments, it skips the groups that are done.

**Cost.** None.

**Test.** `daemon.TestInterruptedFirstBootstrapRepeats`.
