# An unreadable file restarted a node's roles without end

**Found by** a model that wrote none of the code, testing the documented limits.

**Symptom.** Every read of one table gave `EIO`. The node restarted all of its roles 58 times in 60 s, including an intact control replica.

**Cause.** No error of the operating system discarded a replica's directory, because it may be transient.

**Fix.** After `EIO` at a start, in a command or in a scrub, the replica reads that file three more times, a second apart, each time after syncing a write. If every write succeeds and every read fails, the file counts as corrupt, and the replica is rebuilt from its peers. This covers tables, the log and snapshots.

Counting restarts would have been simpler, but an unreliable shared storage system could then erase all replicas together. A group's only replica never discards a file that it cannot read.

**Cost.** A replica that meets `EIO` reports it up to 3 s later.

**Test.** `TestReplicaWithUnreadableLogIsRebuilt` and `TestOnlyAPersistentReadErrorIsCorruption` in `internal/replica` failed before the fix. `TestSoleReplicaKeepsAnUnreadableLog` covers the exception.
