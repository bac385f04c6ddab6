# An interrupted `operator bundle` could not be repeated

**Found by** a model that wrote none of the code, testing the operator's tools.

**Symptom.** Every repetition failed, and the bundle was incomplete.

**Cause.** The files that the command refuses to overwrite were written first.

**Fix.** It writes the genesis first and `node.toml` last, and completes a directory that has only the former.

**Cost.** None.

**Test.** `provision.TestInterruptedBundleRepeats`.
