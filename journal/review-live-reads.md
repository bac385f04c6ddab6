# Review of live reads and the catch-up

A model that wrote none of this code read it as each single dishonest operator, alone and as a contact or group member. **This is no audit.**
It covered the formats, fronts, shares, rows, segments, padding, the member's side, and the catch-up credit. It did not read the assembly.

## Faults, all fixed

| Adversary | Fault | Fix | Test |
| --- | --- | --- | --- |
| Entry, passive | Progress is saved with every message. After a crash, the next index request named the round of the member's last read or write, and the stored catch-up credit depended on it too | Sessions resume from a round that advances only every 256 s and on `Close`. Each change of the credit is stored | `TestCrashDoesNotRevealTheRoundOfTheLastMessage`, `TestCatchUpCreditIsStoredWithoutMessages` |
| Entry | Only queries were rate-limited. An offer costs more for each channel, and an outcome for each matched row. A front could send thousands, and read their sum from the next query's delay: the number of contacts, or whether a chosen row is the member's | Every offer holds the next query back, and frames are limited | `TestOffersWithoutAQueryDelayTheNextQuery`, `TestFloodOfFramesGetsNoQuery` |
| Entry | Offers had no lowest round, so one real hint could be replayed without end, to average such timings | Expired offers are not matched | `TestExpiredOfferIsNotMatched` |
| Exit | A front checked its own stream's round key against the broadcast header. The exit could leave the hash or the previous key out of the header for everyone, and give a wrong key, or none, to chosen fronts. Mix reads then showed which groups have readers in those buckets | Keys come from a random relay, as the segment does. The hash is gone | `TestOwnDecisionStreamGivesSessionsNoOutcome` |

For the last one, requiring the hash closes only one variant. Distrusting the stream after a bad header still leaks one round, and an ordinary failed fetch would trigger it.
The relay costs a key one more transfer inside the entry, which was not timed.

## What held

A pad is bound to its table's digest, and a seed gives one query for each round. A row opens only with a committed round's key and the mailbox tier's signature. One function gives the sizes of an index and its segment.
Survivors of a full segment are ranked by a secret stream. A live record never skips an index. Failover reads no answer. Every queue and cache on this path has a bound, and no metric has a label for a bucket or a member.

## Left open

[The threat model](../docs/threat-model.md#live-reads) lists them. The chief one is that an exit can still force chosen members' rows into the mix, by flooding the addresses that it has seen in their bucket.

## Wrong guesses in the measurement

- Comparing real and cover queries within a round and bucket gave a delay AUC of 0.558 (0.526 to 0.590) with 128 members. A session keeps its position in its front's writes, so its samples are not independent.
  Ranks within the round and bucket are now compared within one session. Three runs still gave 0.53 to 0.54. Timing from a common origin, in case the shared poller was the cause, gave 0.523 in four.
  A new session is last in its front's order and has more real queries. Comparing its first rounds separately gave 0.502 to 0.534 in five runs, with a mean of 0.515. [The rest](send-timing.md) was partly the shared poller after all.
- Reactions to corrupted answers, pooled over rounds, gave 0.70 on a starved machine that skipped 117 of 197 rounds. Real queries gather in the rounds before a stall, so the test now compares within a round.
- The count of real slots was first the control for those reactions. It gives 0.94 among 4,000 members, and only 0.60 to 0.84 among 128, who all converse. The run now requires that corruption stops live records,
  and that a simulated faulty client is detected.
- The old analysis for the entry and the exit penalized a candidate who was online and did not read. With live reads, that describes the true reader. It now expects a read after each return.
