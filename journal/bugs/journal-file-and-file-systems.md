# The profile depended on its file system

**Found by** a model that wrote none of the code, by reading the SQLite library and by injecting errors.

| Symptom | Fix | Test |
| --- | --- | --- |
| On macOS, a power loss could undo the last commit. The commit is the journal's truncation, and the library gives a journal only a write barrier | The sync after a truncation is `os.File.Sync`, which flushes the drive's cache. The journal's other syncs stay barriers | `store.TestCommitEndsWithAFullSyncOfTheEmptyJournal`. It has not run on macOS |
| The journal had mode 0644 | The store creates it, and corrects an existing one | `TestOnlyTheOwnerCanReadTheJournal` |
| A backup failed where a directory cannot be synced | `durable` accepts `EINVAL` and `ENOTSUP` for a directory. The library no longer syncs one | `durable.TestSyncDirectoryAcceptsAFileSystemWithoutIt` |
| `hush run` exited where a socket cannot be bound | It tries the cache directory, and then runs without a socket, and says so | `membercli.TestAgentUsesTheCacheDirectoryIfTheProfileCannotHoldASocket` |
