# When a client submits, and when it fails over

## Problem

Send-to-read time is at worst 2 rounds + L + D, where L is how long before a round's close a client fills its slots, and D is
the time from the close to the replies. That holds only if round r's index arrives before the slots of r+1 are filled, so
with 1 s rounds L + D must stay below 1 s. A submission that is too late is refused and costs a whole round. And the entry
sees when each submission arrives, so that time must not depend on whether a slot is real: a real slot costs a ratchet step
and an fsync, and cover costs neither.

## Options for the send time

All were judged on paper, except the last.

| Option | Result |
| --- | --- |
| Submit when the round opens | Always misses the previous index: one more round for every message |
| Submit when the previous index has been processed | Processing takes longer when it holds a hint of the member's own, which the entry would see |
| Fill, then send at once | A real slot is late by one fsync |
| Fill and build early, and send at a fixed instant | A slow fill still delays the send |
| Start with cover. Let the upper layer, on another goroutine, replace slots until a fixed instant. Then build and send | Chosen |

A fill that misses the instant is reported as refused, and the cover goes out on time. The time allowed for a fill adapts to the
disk by starting it earlier, which nobody else can see. The send lead adapts only to the time from the start of the build to
the receipt. A test blocks the upper layer for 18 rounds and cuts the connection, and checks that the slot counts do not change.
Not addressed: the upper layer and the builder share the CPU, so on one core a busy upper layer can delay a build.

## What failed

- **Unbounded concurrent builds, with the lead capped at half a round.** With `crypto/hpke` an onion costs about 1 ms, so 2,000
  members need 4 CPU-seconds per round. On a machine with a load average of 90, batches shared the CPU and finished late
  together: 2,257 of 26,462 submissions with real slots were refused. Batches now finish in order on three quarters of the
  cores, and the lead may reach a whole round: 706 of 25,311. The load average was about 70 in that second run, so the
  gain of each change is not separated from the other, or from the noise.
- **Failing over on every `UNAVAILABLE`, up to three times per submission.** It looked bounded. After a restart of the whole
  cluster, about 1% of the members missed receipts for 20 rounds: each failover made their other pending rounds old
  resubmissions, which every replica answers with `UNAVAILABLE`. Now only a first attempt causes a failover.

## Detecting a paused replica

| Option | Cost (on paper) |
| --- | --- |
| Ping every 200 ms | 125,000 frames/s for 25,000 members, and about 1 MB per hour for each |
| Fail over when a receipt is late | A leader election delays every receipt, so all members of the shard would reconnect at once |
| Ping only when a receipt is 150 ms late, and fail over after 300 ms more of silence | Chosen: no traffic while all is well. The timeout doubles each time that it expires |

With many sessions in one process, a replica that answers any of them counts as alive for up to 10 s. Separate clients would each
time out, so the load generator understates the reconnections that a badly overloaded replica would get.

## The entry's clock

Each round trip bounds the offset from both sides, and the client keeps the intersection. A client must never fill a round
twice, because a repeated tag would mark a real slot. But then an entry whose clock was once 31 days ahead would silence its
members for 31 days. So a round more than 128 ahead of the newest signed decision or index gets only cover.
