# A restore from during the fourth release's handover loses files unannounced (open)

Found by a model, as an independent tester, with real processes.

**How it shows.**

1. On the fourth release, with two mailbox shards, send a file of 14 chunks. Drain shard 2.
2. Once its addresses have moved and before its chunks have, back up the node of control and shard 1. A large `chunk_reserve_mib` lengthens that window.
3. Let the chunks move, and upgrade. Keep shard 2 in the topology.
4. Restore that node, and publish `accepted_loss_round`.

Shard 1 lacks the imported chunks. The sender is online and uploads nothing, and the recipient is told that the servers do not have the file. If the handover ends after the upgrade, the loss is announced and the file returns.

**Cause.** Control learns of a lost handover from the source's [export serial](../chunk-holdings.md#the-record-at-control). The fourth release removed chunks without one.

**Possible fix.** When a state without holdings resumes after a loss, and a shard that has been in use owns no address, announce the chunks of all rounds. It was not tried.

**Test.** `TestRestoreAnnouncesTheHandoverOfAnEarlierRelease` in `internal/role/mailbox` is an expected failure. It covers only control's state machine.
