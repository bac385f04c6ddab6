# A backlog of moderation's answers went into one round

**Found by** a model that wrote none of the code, reading the mailbox tier.

**Symptom.** With 63,488 queued answers (35 MiB), an otherwise empty round took 0.6 s to commit on an unrestricted machine, and each abort before it took 0.4 to 0.7 s. The queue holds up to 48 MiB. A shard that needs longer than `round_timeout` for that would never commit again.

**Cause.** A round carried every answer that was due. An abort rewrote all of them for the next round.

**Fix.** A round's `Open` has a limit, of 8,192 answers for each second of the round interval and at least 4,096. The round takes a key range of the oldest due answers, and the next round starts at its end. An abort rewrites only that range. The same rounds now take 30 to 100 ms.

- Moderation can write two answers to one address at once, which the reporter should read together. A round exceeds its limit to keep them so, by at most as many again.
- The queue now drains gradually, so a full one would take a part of each of moderation's retries, again and again. From 36 MiB, a replica refuses a whole request before proposing it.

**Cost.** At most about 8,192 answers a second appear, so a full queue takes 8 s to drain. The limit is part of state machine version 3. Log entries of earlier versions have none, and keep their effect.

**Test.** `TestAnswerBacklogIsSpreadOverRounds` and `TestLimitedRoundsCommitEachAnswerOnce` in `internal/role/mailbox`. Both fail without the limit. `TestNearlyFullAnswerQueueRefusesAWholeRequest` fails without the refusal.
