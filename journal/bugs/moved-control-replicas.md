# Nodes never found control replicas that had all moved

**Found by** a model that wrote none of the code, testing operations.

**Symptom.** They stayed ready while no round committed.

**Cause.** They asked only the old addresses, and only while their roles ran.

**Fix.** After 10 s without a majority, a node is not ready and asks other operators. A node that cannot start also asks for a newer topology.

**Cost.** Such a node calls each operator every 3 s.

**Test.** `server.TestWorkerFindsControlReplicasThatHaveAllMoved`.
