# The read horizon

**Problem.** Four things depended on how far a member had read: the `missed_messages` notice, the request for contacts' timers, the hold on posts, and "caught up". The first three used the last applied index, and the fourth one replica's last decision. Testers broke them with [a run of a second](bugs/short-run-hides-expiry.md) and with [a partition](bugs/caught-up-early.md). `PausedRound` had already patched one kind of short run.

The options below were compared by reasoning, and not measured.

## Expiry

| Option | Result |
| --- | --- |
| Store an index's round only once its records are read | The next run would ask for the digests again from a round that depends on the backlog, which the entry sees (I10) |
| Report when a reply skips expired records | It misses a record that the servers still hold and the verifier refuses. A probe of an expired mailbox also looks like a false match |
| One stored round, below which expiry has been reported | A probe that is clipped to the retention period, as after a late acceptance, starts at the edge, and would be reported a round later |
| **Each cursor's oldest round, with a stored `ExpiryRound`** | Chosen. Rounds that had expired before the cursor learned of them do not count, and a mailbox that expires round by round is reported once in ten minutes |

The detection runs before each index and before each reply, because a run can get its first page before its first index. Only the channels of changes hold posts back. A backlog of posts is read newest first, so its oldest mailbox stays pending for long, and would repeat the hold.

## Caught up

| Option | Result |
| --- | --- |
| The replica's clock, less the undecided rounds | It misses a replica that lags by up to 2 s |
| The round before the first receipt | It is a proof, but is unknown for the first round, or for 32 s in the background. The status would go from caught up to catching up |
| The round before the open one, by the replica's clock | A fast clock would be stored as a group's `GapRound`, and could raise a false notice (I9) |
| **The same, at most four rounds beyond the signed ones, and bounded by the first receipt** | Chosen. It rises ahead of a recovering replica's indexes. A failover before the first receipt replaces the clock |

Keeping a background member subscribed to every index until `SyncRound` was tried and dropped. The catch-up already does that for its duration.
