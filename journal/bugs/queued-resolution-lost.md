# A rollback during an outage lost a resolution without notice

**Found by** a model that wrote none of the code, testing the core under faults.

**Symptom.** A case was closed while the entry was down, and the mailbox disks were restored from that same outage. The reporter stayed `overdue`.

**Cause.** Moderation forgot a resolution once the mailbox tier had queued it. The rollback lost no decision, so no loss was announced, and the client did not resend.

**Fix.** Moderation writes resolutions again until it sees a decision follow the write. A rollback that loses them then loses that decision too. Resending every overdue report was rejected: it needs upgraded clients, and delays every true `overdue`.

**Cost.** A resolution can wait one round behind the previous batch, which now holds up to 8,192. During an outage, one batch is written every 8 rounds.

**Test.** `moderation.TestResolutionIsWrittenAgainUntilADecisionFollows`.
