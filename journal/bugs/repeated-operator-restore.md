# An interrupted `operator restore` could not be repeated

**Found by** a model that wrote none of the code, testing the operator's tools.

**Symptom.** The second run exited with 1, and wrote no `topology.toml`.

**Cause.** It refused to overwrite the key file that the first run had written.

**Fix.** A file that holds the same key is accepted.

**Cost.** None.

**Test.** `provision.TestRestoreIdentityCompletesAnInterruptedCall`.
