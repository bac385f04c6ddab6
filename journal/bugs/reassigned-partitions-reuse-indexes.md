# After the loss of a draining shard, new messages were never shown

Found by a model that wrote none of the code, testing storage. Control and a draining shard lost their disks. Later texts were `delivered` and not shown, and nobody got a notice.

**Cause.** Control gave the lost partitions to an intact shard. That shard had lost no round, so it numbered their records from 0, below the readers' cursors.

**Fix.** A shard that gets a partition without its records announces a loss, and skips every index that a lost record can have had. A client also restarts a cursor whose mailbox has fewer records than it has consumed.

**Cost.** One field of the partition map.

**Test.** `TestEveryLostRoundIsAnnouncedAndNoIndexIsReused` in `internal/role/mailbox`, and `TestReaderNoticesRestartedMailbox` in `client`.
