# After a reconnect storm, the entry refused messages for minutes

**Found by** a model that wrote none of the code, measuring members with short connections.

**Symptom.** After four fifths of the members connected within 10 s, or after an entry shard returned, 16 to 58% of the submissions with a message were refused, for about two minutes.

**Cause.** A catch-up spent hundreds of write slots, nearly all cover, in the same submission as the member's message. The entry refuses a submission whole. A refusal returned the slots to the credit, so the overload renewed itself.

**Fix.** Coming online adds no write slot. The catch-up uses read slots, which the entry admits separately, and a wave has its own frame. See [the schedule](../phone-schedule.md).

**Cost.** A client that stays online no longer sends 16 fragments a second in its first 12 s. A boost, and so a one-shot command, still puts cover in a message's submission, so a full round can refuse both.

**Test.** `session.TestComingOnlineAddsOnlyReadSlots`, and `workloads/storm.toml` and `workloads/shard-return.toml`, whose figures are in [performance](../../docs/performance.md#phones).
