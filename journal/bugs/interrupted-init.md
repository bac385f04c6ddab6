# An interrupted `operator init` could not be repeated

**Found by** a model that wrote none of the code, testing the operator's tools.

**Symptom.** Every repetition failed, and there was no `topology.toml`.

**Cause.** The files that the command refuses to overwrite were written first.

**Fix.** It writes the topology, the key and then the public key. It reuses a key without a public key, if the topology is the same.

**Cost.** None.

**Test.** `provision.TestInterruptedInitializationRepeats`.
