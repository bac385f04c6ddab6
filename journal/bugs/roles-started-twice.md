# A clean restart with a dead peer stopped the network

**Found by** a model that wrote none of the code, testing operations.

**Symptom.** The replica waited for its dead peer.

**Cause.** The roles started from the bundle and again from the cache, which used up the witness.

**Fix.** The cache is loaded first.

**Cost.** None.

**Test.** `server.TestNodeWithAnOldBundleStartsItsRolesOnce`.
