# A full disk panicked a mailbox node

**Found by** a model that wrote none of the code, testing the documented limits.

**Symptom.** With a few free pages, 11 of 36 flushes ended the process: with a nil pointer dereference, or with `Pebble: no space left on device`.

**Cause.** Pebble v2.1.7 aborts a blob file after a failed `Finish`, which has already released it. It also treats every error of its manifest, and of a directory's sync, as fatal.

**Fix.** `freezingFS` keeps those errors from Pebble. It fails the database, so that every operation returns the error, and from then on discards all changes, deletions included. The directory is as after a crash at that write, from which Pebble and the Raft log already recover. The abandoned output is deleted at the close, so that it does not keep the disk full.

Hiding only the blob file's error would have let the manifest list an incomplete file.

**Cost.** One mutex operation for each write to a file.

**Test.** `TestFullDiskAtAnyWriteIsReported` fills the disk at each write of an open, two flushes and a compaction, and then reopens and scrubs the database. It panicked before the fix. `TestFailedFlushLeavesNoFiles` checks the space.
