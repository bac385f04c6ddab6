# Review of what the code assumes about its libraries

A model that wrote none of the code read it against the source of raft v3.7.0, Pebble v2.1.7, go-sqlite3 v0.38.0 and libsignal v0.2.1.
gRPC v1.86.0 and protobuf v1.36.12 were judged from their known behaviour and by tests; their source was not read.

## Mismatches

Each was reproduced on the code without its fix.

| Library | Assumption | Fact | Fix | Test |
| --- | --- | --- | --- | --- |
| Raft | 256 MiB of retained entries cover a snapshot installation | Raft sends no entries during a transfer, and requests another snapshot if they are gone. The follower had to restore a second snapshot, which steady load would repeat | The leader spills entries to disk | `TestFollowerCatchesUpPastTheMemoryLimit` |
| Pebble | A compaction erases moderation's old ratchet state | Any open view keeps the old value. Once both values share a file of the lowest level, a later compaction leaves it alone. The key stayed until a later epoch | Wait for the views, then overlap the file with an empty merge | `TestEraseOldValuesAfterSnapshot` |
| Pebble | A full disk makes `Apply` fail | A write that is already stalled blocks while Pebble retries the flush. The replica hung and reported nothing | Writes return on the database's first failure | `TestFullDiskEndsWriteStall` |
| Pebble | `Fatalf` is only about the manifest | Its invariant failures quote keys, which hold mailbox addresses | Only the format and the error number are reported. Corruption errors of `Open` are redacted too (no test) | `TestFatalErrorOmitsKeys` |
| libsignal | 2,000 skipped keys per chain bound the state | We keep 64 chains, and the peer states their lengths. 64 messages made 14.7 MB of state in one of 4 sessions. SQLite's Go port panics past 256 MB | At most 4,000 keys of ended chains | `TestPeerCannotInflateState` |
| gRPC | `Internal` is a transport failure | It is also a request with invalid UTF-8. The console client retried for 30 s, then blamed the servers | Refused before the first attempt | `TestInvalidUTF8IsRefusedWithoutRetry` |
| gRPC | The defaults suit a public listener | Connections need no credential, and were unlimited and kept forever | 512 connections (no test), closed after 10 s idle | `TestConsoleClosesIdleConnection` |

## Catching up from a large snapshot

| Option | Result |
| --- | --- |
| A higher memory limit (on paper) | Memory would grow with retention |
| Read old entries from the write-ahead log (on paper) | It needs an index, pins segments that each start reads whole, and puts disk reads under the group's mutex |
| Send entries inside the snapshot stream (on paper) | It covers the transfer but not the restore, unless state machines can apply commands to a half-built database |
| Spill files (chosen) | The log keeps a locator in place of the data, and the peer's sender goroutine loads it. Followers and the wire format are unchanged |

The spill limit is the size of the largest snapshot sent so far, since beyond it a new snapshot is cheaper than the entries. It grows
while a transfer runs. The leader also used to drop the retained entries if the follower had been silent for 500 ms at a checkpoint; it now allows 5 s.
The test uses a 64 MiB snapshot and a 2 MiB memory limit. No shard of production size was tried.

## Wrong guesses

- That Pebble reports some transient read error as corruption, which makes a replica delete its directory. `TestReadErrorIsNotCorruption`
  fails each read of an open and a lookup in turn, and none is.
- That `transport.Hedge` can return a final status inside a context error. It wraps only errors that were not final.
- That outside input can make `hushpb.Marshal` panic. Servers' strings have passed protobuf's own validation or are generated, message text is in
  `bytes` fields, and the one status message that is copied to a `string` field is sanitized.

## Read, with no mismatch found

| Library | Checked |
| --- | --- |
| Raft | Order of asynchronous writes and responses; dropped proposals and configuration changes; read index contexts; snapshot membership; its log lines hold no command |
| Pebble | Values and keys are copied before an iterator moves; iterators and snapshots are closed; writes to an indexed batch during a scan; durability without its write-ahead log |
| gRPC, protobuf | Ownership of codec buffers; message limits against the largest senders; keepalive against the enforcement policy; stream cancellation |
| SQLite | The journal is encrypted and its directory synced; the key is in no URI or error text; checksums; sticky errors; nested statements |
| libsignal | The MAC is checked before the padding; the previous counter wraps; a failed decryption changes no state; the logger is replaced |

## Limits that remain

- Pebble ends the process if it cannot write its manifest. Its state is then uncertain, and the next start recovers.
- Closing a database with a stalled write waits until the disk is writable. The replica has stopped and logged the cause by then.
- A change of leader restarts a snapshot transfer.
- Anyone who keeps 512 connections busy can block one replica's console. Restrict that port to moderators' networks.

## Second review: the speed work after commit 3b36e2e

Another model read the changes up to fc0dd25, outside the cryptographic kernels. It found no wrong answer and no loss of data.
Each test fails, and the benchmark is slow, on the code without its fix.

| Area | Assumption | Fact | Fix | Test |
| --- | --- | --- | --- | --- |
| Bulk connections | A node that answers probes has working connections | Only gRPC has a keepalive of its own. After a firewall lost its state, a fetch on an idle connection would wait for the round's timeout, unhedged | A failed probe closes the idle connections | `TestFailedProbeDiscardsIdleBulkConnections` |
| Entry | A member holds at most 4 connections | One that was being refused had left the table, and kept its write backlog for 30 s if its peer did not read | It stays in the table until it closes | `TestClosingConnectionsCountAgainstTheirMember` |
| Session | A reader may wait for its Handler | It ran in the shared poller, so one full queue stopped every session of the process | It leaves `Poller.Serve` to wait | `TestFullDispatcherStopsOnlyItsOwnReads` |
| Mailbox | A mailbox's tail has 8 links | During a commit it has all of the round's, and each write searched them. 100,000 writes to one address took 7.8 s | Only stored links are searched: 0.5 s (one run each) | `BenchmarkCommitToOneMailbox` |

The sockets for systems other than Linux had no test on TCP. `netpoll.TestSocket` now also runs with the descriptor hidden, which selects that code.

| Read, with no mismatch found | Checked |
| --- | --- |
| crypto/tls | A temporary read error keeps the partial record and is not sticky. `Socket.Write` takes all bytes or closes |
| epoll | Events carry an ID and not a descriptor; every use of a descriptor holds the socket's mutex |
| gRPC | After `ErrConnDispatched` it leaves the connection alone; its handshake deadline is cleared; `Stop` waits for the handshake's goroutine |
| Raft | A restarted proposer has a new session ID, so it truncates an append with omitted commands. That is a valid append, and its commit index is capped at its last entry. Each index is omitted at most once |
| Pebble | Every sync and close flushes the write buffer. `SetOptions` refreshes a batch's iterator and invalidates its position |
| Mix | Every pooled buffer is overwritten for an invalid onion too (I5). An early binding releases nothing until the received bytes match it (I4) |
| Moderation | The cursor waits for every pending batch, and batches that file one case commute |

Left as it is: a node with any operator's certificate can make a server allocate 64 MiB before its call is authorized, as with a unary gRPC call.

## Third review: the servers and the session after commit 9ac1113

Another model read the changes up to 771636e, with Raft's leadership transfer, gRPC's health server and the Go runtime's queue of cleanups.
It found no wrong answer and no loss of data. Each mismatch was reproduced on the code without its fix.

| Library | Assumption | Fact | Fix | Test |
| --- | --- | --- | --- | --- |
| Go runtime | A cleanup runs after every collection | It waits for the end of the sweep, and so can run during the next collection. Its new object survives that one, and the GC percentage of a small heap applies to a large one: a goal of 2,077 MiB for 64 MiB | The live heap is polled every 50 ms | `TestHeapGoalStaysTwiceThePeak` |
| Raft | A transfer's target is still the best follower after 300 ms | `MsgTimeoutNow` skips the pre-vote. A target that had fallen behind deposed the leader, and lost the election | The most current follower campaigns, and only with every committed entry | `TestTransferSkipsATargetThatFallsBehind` |
| crypto/tls | A replica that completes a handshake accepts members | It refuses at `Hello`. Its members closed a working connection every 10 to 100 s | A probe must get a `Welcome`. That costs a second handshake | `TestMemberReturnsToItsHomeReplica` |

| Read, with no mismatch found | Checked |
| --- | --- |
| Raft | A forced campaign uses the ordinary vote rules. A recovering replica drops `MsgTimeoutNow`, and its votes keep their fence and floor. The message has the leader's term, so a campaign in term t still implies a quorum in t-1 (I8) |
| gRPC | A health watcher buffers one status. `Check` returns `NOT_SERVING` as a value, so an avoided node is not suspected. Only a node's own operator can call `Outlier`; the others learn only whether it is avoided |
| Race detector | No report from the tests of entry, replica, transport, dataflow, session, outlier or gctune |

## Fourth review: the edge-triggered poller, up to commit ce0285a

Another model read the poller against crypto/tls's source, and tested its assumptions on a running Linux kernel.

| Library | Assumption | Fact | Fix | Test |
| --- | --- | --- | --- | --- |
| Linux TCP | A short read empties the socket | It also stops at an urgent byte. The rest of that connection's input waited for its next packet | `EPOLLPRI` causes another read, as `EPOLLRDHUP` does | `TestOneEventSufficesForAllQueuedInput` |

| Read, with no mismatch found | Checked |
| --- | --- |
| epoll | One event suffices for a FIN after data, and for input beyond the read budget. The same test covers both |
| crypto/tls | A temporary error keeps a partial record. `Read` uses its buffered records before the socket, and `readAvailable` reads until an error |
| errgroup | With a limit of 0, as on one core, `TryGo` refuses, and the stripe consumes its own chunk |
