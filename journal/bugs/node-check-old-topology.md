# `node check` accepted a configuration under which the node failed

**Found by** a model that wrote none of the code, testing the operator's tools.

**Symptom.** A worker became a replica, and its roles failed for lack of the identity key. `node check` called it a valid worker.

**Cause.** The command read only the bundle's topology, and the node also reads the newer one in its `data_dir`.

**Fix.** The command reads both.

**Cost.** None.

**Test.** `TestNodeCheckUsesTheCachedTopology` in `internal/app/cli/operatorcli`, which failed before the fix.
