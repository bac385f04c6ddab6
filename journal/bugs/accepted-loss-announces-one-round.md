# An accepted loss of the mailbox nodes announced one round

Found independently by three models that wrote none of the code, testing the core, storage and the operator's tools. After the nodes of mailbox control and shard 1 lost their disks, unread texts stayed `delivered` and were never written again. If the last round had aborted, nobody got a notice.

**Cause.** A shard derived its loss from the committed decisions that control replayed, and a control group that had lost its disks too held only the last one. A shard also kept one range, so a round that its backup had staged replaced an earlier, unannounced loss.

**Fix.** A loss starts after the last decision that the shard applied, and includes the decisions that control lacks. The shard keeps a list of ranges. A client queues one resend for overlapping announcements, and resends do not count towards the outbox's limit.

**Cost.** The mailbox tier has state machine version 3, so its nodes must all stop for the upgrade. Earlier commands keep their effects. After a wipe, each client writes up to 30 days of messages again.

**Test.** `TestEveryLostRoundIsAnnouncedAndNoIndexIsReused` in `internal/role/mailbox`, with `TestStagedRoundHidesNoEarlierLoss` and `TestLossInReleasedLogReplaysUnchanged`; `TestOverlappingLossesQueueOneResend` and `TestResendsDoNotFillTheOutbox` in `client`.
