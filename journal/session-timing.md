# When a client submits, and when it fails over

## Problem

Send-to-read time is at worst 2 rounds + L + D, where L is how long before a round's close a client fills its slots, and D is
the time from the close to the replies. That holds only if round r's index arrives before the slots of r+1 are filled, so
L + D must stay below a round. A submission that is too late is refused and costs a whole round. And the entry
sees when each submission arrives, so that time must not depend on whether a slot is real: a real slot costs a ratchet step
and an fsync, and cover costs neither.

## Options for the send time

All were judged on paper, except the last two.

| Option | Result |
| --- | --- |
| Submit when the round opens | Always misses the previous index: one more round for every message |
| Submit when the previous index has been processed | Processing takes longer when it holds a hint of the member's own, which the entry would see |
| Fill, then send at once | A real slot is late by one fsync |
| Fill and build early, and send at a fixed instant | A slow fill still delays the send |
| Start with cover. Let the upper layer, on another goroutine, replace slots until a fixed instant. Then build and send | The first version |
| The same, but set up the layers' keys earlier in the round. Only sign, seal and send at that instant | Chosen |

A fill that misses the instant is reported as refused, and the cover goes out on time. The time allowed for a fill adapts to the
disk by starting it earlier, which nobody else can see. The send lead adapts only to the time from the planned send to
the receipt. A test blocks the upper layer for 18 rounds and cuts the connection, and checks that the slot counts do not change.
Not addressed: the upper layer and the builder share the CPU, so on one core a busy upper layer can delay a build.

## Shortening the lead

At 500 ms rounds, 97 to 99% of the indexes missed the next fill, with 3,125 members on 8 busy cores. The lead held the onions' public-key work, a 2 ms
wait for a batch, and 45 ms of fixed margins. Each session also woke 12 times in a round, on three goroutines.

The key set-up does not depend on the content, so it moved to a random earlier instant. The margins fell to 16 ms. The sessions of a process
now share one timer and one goroutine for each 2 ms tick, which non-blocking writes allow. In one pair of runs, these together cut the median time from
fill to close from 419 to 250 ms, and the misses from 99.5 to 44.5%. With the faster servers of a later build they are about 120 ms and under 0.5%.

The spread is the share of a round over which members send. One run each, with 4,400 members at about 70% of 8 cores:

| Spread | Receipt p50, p99 | Fill to close p50 | Indexes that missed |
| --- | --- | --- | --- |
| 0.18 | 46, 153 ms | 187 ms | 12% |
| 0.3, kept at that time | 21, 58 ms | 136 ms | 0.4% |
| 0.42 | 51, 165 ms | 256 ms | 40% |

Wrong guess: that a narrower spread shortens the lead. It queues submissions at the entry, and the lead follows the receipts. A wider one presumably
collides with the previous round's index and replies. When the cores were saturated, every index missed at all three.

Judged on paper, and not built:

| Option | Result |
| --- | --- |
| Postpone the fill and the send until a late index arrives | It narrows the spread exactly when the entry is busiest |
| Build cover completely in advance, and real slots during the fill | A quarter of the onions are built twice, the second time without a batch |

## The lead under load

With 25,000 members and the flood on one 32-core machine, 98% of the indexes missed the next fill, while 6 cores were idle. A profile folded
by the time within the round showed why. The lead was the spread offset **plus** the recent time to a receipt. Slow receipts thus moved every member's
send on top of the previous round's mixing and indexes, which kept the receipts slow. The lead is now the **greater** of the two, so only a member who would be late moves.

Each row is one window of 10 s, in two runs that changed the settings as they went. Equal settings differ widely, so these show directions only.
The p99 leaves out members above 1.3 messages/s, and so is lower than the summary's. The generator ran on 10 threads per slice, or at idle priority.

| Lead | Spread | Key set-up | Generator | Missed | p99, s |
| --- | --- | --- | --- | --- | --- |
| Sum | 0.3 | 125 to 460 ms before the send | Idle priority | 81% | 3.3 |
| Greater | 0.45 | The same | Idle priority; 10 threads | 5%; 5% | 2.6; 2.6 |
| Greater | 0.45 | In the round's first third | Idle priority; 10 threads | 38%; 32% | 3.1; 3.1 |
| Greater, second run | 0.33 | 125 to 460 ms before | 10 threads | 92% | 3.4 |
| Greater, second run | 0.4 | The same | Idle priority; 32 threads; 10 threads | 88%; 91%; 71% | 3.8; 3.9; 3.3 |
| Greater, second run | 0.4 | 40 to 105 ms before | 10 threads | 8% | 2.6 |

Chosen: a spread of 0.45, the late key set-up and 10 threads. Idle priority gained nothing consistent.

**The best windows did not recur in whole runs.** Two runs of 15 s, which also had a faster entry, gave a send-to-read p99 of 3.36 and 3.57 s, and 46 and 74% of the indexes
missed. Two earlier runs had 3.88 and 4.3 s; they were not alternated with these. Three partitions in place of one gave 3.32 s, for 0.3 more cores at the second hop.

- Wrong guess: that key set-up belongs in the mixing, when the clients have nothing else to do. It delays the index there.
- Wrong guess: that half of the time to a receipt is lead enough, since the rest is the way back. With that, 14% of the submissions with real slots were refused.
- The machine has no slack at this load. Five cores of niced builds took the index from 0.4 s after the close to over 1 s.

## The time to admission

On a busy host, a receipt took 84 ms on average: 12 to send, 9 until the entry read it, 12 to the proposal, 26 to commit, 12 to write and 13 to read.
Only the first 33 ms must precede the seal. So the entry now reports the rest, less half of the commit, and the lead leaves it out.

Settings alternated every 5 s in one run. These are the rounds in which [the host was slow](resident-heap.md), 18 to 25 for each row.

| Lead from | Spread | Generator threads | Indexes that missed | Fill to close | Receipt p50, p99 |
| --- | --- | --- | --- | --- | --- |
| The receipt | 0.45 | 10 | 56% | 182 ms | 76, 173 ms |
| The admission | 0.45 | 10 | 48% | 183 ms | 64, 204 ms |
| The admission | 0.45 | 16 | 56% | 172 ms | 70, 217 ms |
| The admission | 0.55 | 10 | 45% | 188 ms | 36, 101 ms |

The first change is within the noise here. It stays because commits and the way back are much slower on real machines; that gain is on paper only.
The wider spread halves the receipt time, and adds 30 ms of lead on a quiet host. The spread is now 0.5.

Key set-up moved back into the mixing, 200 ms before the send. At equal host speed, 9, 11, 16 and 54% of the indexes then missed, against 44, 64 and 27% with
the late set-up. In another run it was 57 against 64%. The opposite finding above had not controlled for the host.

## Slots lost without a refusal

On a slow host, p99 was about 0.8 s more than slot queueing, the lead and the replies explained. A trace showed that 1.4 to 5.4% of all fills had not even started when their round was sent.
After a stall, the send's batch overtook thousands of queued Handler calls, and cover went out. No counter showed it, and it hurts most the members near their slot rate, who make up the p99.

A send now waits until the queued jobs have started. It still waits for no call to finish, and with one session the queue is empty. In four runs with 6,250 members, no sampled fill was lost.
In one of them, 6 of 36,000 fills started in time but finished late.

## What failed

- **Unbounded concurrent builds, with the lead capped at half a round.** With `crypto/hpke` an onion costs about 1 ms, so 2,000
  members need 4 CPU-seconds per round. On a machine with a load average of 90, batches shared the CPU and finished late
  together: 2,257 of 26,462 submissions with real slots were refused. Batches now finish in order on three quarters of the
  cores, and the lead may reach a whole round: 706 of 25,311. The load average was about 70 in that second run, so the
  gain of each change is not separated from the other, or from the noise. The limit on cores went when key set-up was spread over the round.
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
time out, so the load generator understates the pings that a replica with slow receipts would get, and the reconnections of a badly overloaded one.

With 3,125 members and no skew, the send-to-read p99 of each second was about 1.8 s. A pause of an entry replica raised the worst second's to 3.1 s,
and a kill to 2.8 s (one run).

## The entry's clock

Each round trip bounds the offset from both sides, and the client keeps the intersection. A client must never fill a round
twice, because a repeated tag would mark a real slot. But then an entry whose clock was once 31 days ahead would silence its
members for 31 days. So a round more than 128 ahead of the newest signed decision or index gets only cover.
