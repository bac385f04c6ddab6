# `node resume` discarded a survivor's state

**Found by** a model that wrote none of the code, testing leads.

**Symptom.** The group served an empty state.

**Cause.** The command ended the new replicas' wait.

**Fix.** They wait until some responder has a log.

**Cost.** A new group needs every replica.

**Test.** `consensus.TestBootstrappedReplicasWaitDespiteATrustedDisk`.
