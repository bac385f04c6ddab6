# The alert's critical path

## Questions

| Question | Smallest network that answers it |
| --- | --- |
| What does each change of the seal, the send lead, the classes' priority, the spares and the second wave gain by itself? | The full size. The seal waits for the last of 8 shards, and the classes compete for a worker's own two cores and link. Processes on one machine share both |
| Does the final build meet the targets with a lost site, a restart of every server, and a tenth of the CPU time withheld? What does twice the load do? | The full size, with the fourth release on the same machines. [Those runs](alert-limits.md) have their own entry |

## Problem

On the fourth release, the alert's median message took 3.82 s, against a limit of 1.8 s, while the servers used 45 of 336 cores. These are the means of the 40th to 60th percentile of one generator's deliveries.

| Stage | ms | Parts |
| --- | --- | --- |
| Wait for a write slot | 578 | The schedule's 500, and queueing |
| Sender's lead | 235 | Link 45, allowance for jitter 50, spread 87, fill 28, replica's lead 25 |
| Close to index | 719 | Seal 134, hops 410, exit 53, staging and decision 122 |
| Index to phone, and wait for its frame | 667 | Link and generator 104, schedule 490, busy slots 73 |
| Reader's lead | 238 | As the sender's |
| Close to answer | 1,255 | Forward pass 597, results 142, replies 516 |
| Display | 130 | Answer 39, link 45, generator 46 |

A reader's frame can be in the second round after the write only if the index and the lead take under 1,000 ms together. That failed for 52% of the deliveries. Once it holds, the median is about 2.15 s plus the time from the close to the answer, so a shorter forward pass counts once, and not twice.

## Method

Each set of machines differs, and their hosts' noise lasts for seconds. So one build drew every setting anew for each window of one run, from a hash of the time, in all servers and generators alike. Commit b0de1f60 has it.
The network was that of [the manual](../docs/scaling.md#method), at the alert's peak, with 2% of the CPU time withheld. The effects are a least-squares fit with Huber weights to the windows' medians, with standard errors.
Run 1 had 31 windows of 8 s, and run 2 had 68 of 4 s. A window's first and last rounds do not count.

## Each change

Times are ms, and a negative one is a gain. Each cell has run 1, and then run 2.

| Change | Close to the exit | Close to the replies | Close to the pages | Computed beforehand | Kept |
| --- | --- | --- | --- | --- | --- |
| None | 548; 543 | 1,183; 1,217 | 1,210; 1,174 | | |
| The seal compares with the round two earlier, and tolerates 1% | 14 ± 34 | 32 ± 59 | 34 ± 62 | −70 to −100 | No |
| The same with 4% | −39 ± 40; **−43 ± 16** | −82 ± 68; −66 ± 50 | −86 ± 72; −28 ± 44 | | Yes |
| A finished task reserves the links for 3 µs an onion, and not 10 | 5 ± 39; −4 ± 18 | −63 ± 68; −31 ± 56 | −131 ± 71; −73 ± 50 | −55 | Yes |
| Pages never yield the links | −22 ± 31; 32 ± 18 | −68 ± 54; 36 ± 57 | −134 ± 57; −29 ± 51 | | No |
| A read's Peel does not yield | −13 ± 37 | −112 ± 64 | −154 ± 67 | −220 for pages | No |
| A write's Peel yields to it | −40 ± 37; 25 ± 14 | −149 ± 65; 3 ± 45 | **−250 ± 68; −159 ± 40** | | Yes, if the read's is shorter |
| Uploads leave the entry 180 ms later | Run 2: **−32 ± 14** | −56 ± 45 | −33 ± 41 | | Yes, in proportion to the writes |
| [The binding leaves during the Peel](hop-tails.md) | Run 2: **−37 ± 15** | −19 ± 48 | −52 ± 42 | −30 to −40 | Yes |
| Other classes also yield cores during a write's exchange | Run 2: 8 ± 14 | 31 ± 45 | 16 ± 41 | | No |
| P = 15 in place of 17, of 18 workers | 10 ± 27; **−48 ± 15** | 24 ± 46; −82 ± 48 | 33 ± 48; −46 ± 43 | A loss of about 50 | Yes, as before |
| A spread of 0.2 of a round in place of 0.35 | 5 ± 41; −5 ± 15 | −17 ± 72; −32 ± 49 | | No cost; the lead falls by 37 | Yes, on `low` |
| A spread of 0.1 | 42 ± 40 | 88 ± 69 | | The lead falls by 62 | No |
| An allowance for jitter of 15 ms in place of half a round trip | 5 ± 29, and the seal 10 ± 4 | 52 ± 51 | | The lead falls by 30 | No |

No change moved the share of refused submissions, of 0.5 to 0.7%, by over 0.1 points. The median message has a standard error of 70 to 150 ms in these fits, so it resolves none of the changes but P, at −202 ± 77 in run 2.

- **The seal's cause was not the one inferred.** Lost packets are in the earlier round's count too, so the median deficit was 18 to 25 members of 6,500, and 0 against the round two earlier. The waits came from the deficit's tail: 190 to 210 at the 90th percentile, and about 50 with the right round.
  In run 2, some shard waited over 40 ms in 18% of the rounds before, and 4% after. The mean of the longest wait fell from 44 to 5 ms. The gain was smaller than computed, because the old tolerance had adapted after the ramp.
- **Reads first helps opens, and not messages.** A frame's page waits for its write's reply, and the replies did not clearly gain. A wave of a catch-up now waits for neither. A long read round still yields, so a storm of catch-ups cannot delay the writes by more than their own Peel.
- **P = 17 may have lost only by the alternation.** Each change of P gave two idle workers a task, and [a spare's first rounds can be slow](alert-limits.md#wrong-guesses).
- **The allowance for jitter stays.** It would gain 20 ms, on links that had no jitter. A submission that misses its round costs 1 s.

## The second wave

A wave is prepared before the previous one's pages arrive only if it is due within 1.1 s of that one. At the alert's load the pages take 1.2 to 1.5 s from the send, so the second wave left a round late.

**The first attempt made opens slower.** It raised that limit to 2.1 s, and sent the regular read slot of a wave that was not ready. Half of the generators had it.

| Open to current, median of 12 generators | p95 without; with | p99 without; with |
| --- | --- | --- |
| Run 1 | 4.4; 5.0 s | 6.4; 15.5 s |
| Run 2 | 3.9; 4.1 s | 5.6; 12.4 s |

By reading, the client had filled the whole wave, and learned only with that one page that the other reads had not left. The real wave then had none of them, and spent its credit on cover.
The client is now offered only the regular slot once the wave cannot be ready. If it has filled more, it is told at once. That version was not timed alone: with all other changes, the p95 fell from 4.8 to 3.7 s.

## Not tried

| Option | Why not |
| --- | --- |
| Three cores for each entry replica, and 21 workers with P = 18 | It was computed to gain 115 ms. But P = 17 was slower than 15, because the spares hide slow machines. An entry replica uses 1.8 cores, and half as much again after the loss of a site |
| Indexes without delay; streamed slices; shorter rounds; smaller cover replies; more slots | They gain about 15 ms, or [trade privacy or bytes](phone-latency.md#not-built) |
