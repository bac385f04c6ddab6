# A restore from during the fourth release's handover lost files unannounced

Found by a model, as an independent tester, with real processes.

**How it shows.**

1. On the fourth release, with two mailbox shards, send a file of 14 chunks. Drain shard 2.
2. Once its addresses have moved and before its chunks have, back up the node of control and shard 1. A large `chunk_reserve_mib` lengthens that window.
3. Let the chunks move, and upgrade. Keep shard 2 in the topology.
4. Restore that node, and publish `accepted_loss_round`.

Shard 1 lacks the imported chunks. The sender is online and uploads nothing, and the recipient is told that the servers do not have the file. If the handover ends after the upgrade, the loss is announced and the file returns.

**Cause.** Control learns of a lost handover from the source's [export serial](../chunk-holdings.md#the-record-at-control). The fourth release removed chunks without one.

**Fix.** Control keeps the round of its first record of any chunk store. If an accepted loss precedes that round, and the tier has had several shards, it announces the chunks of all rounds. It checks on resuming and at that first record, because either can come first.
The first idea, to require a shard without addresses, would have missed the handover to an added shard.

**Cost.** Senders upload 32 days of files again after such a restore, even if no handover was in progress. That also happens once at the upgrade of a tier with several shards that accepted a loss in the previous 32 days, because the fourth release may have missed the same announcement.

**Test.** `TestRestoreAnnouncesTheHandoverOfAnEarlierRelease` in `internal/role/mailbox`. On real processes, the steps above lost the file before the fix, and return it with the fix.
