# Choosing each round's workers

## Problem

On [real machines](quarter-burst.md), workers became outliers from their own bursts of traffic. Each moved its task to the next worker, which then had two and lagged. The same followed
one worker's loss, for 10 s. And a worker at half speed was no outlier at all, although a round waits for its slowest worker nine times.

## Options

All on paper.

| Option | Result |
| --- | --- |
| Each consumer matches failed tasks to spares from its own failure detector | Consumers that disagree run a task twice, and a change in mid-round parts the replies from their forward task |
| A fixed spare for each task | Needs no agreement, but two failures can meet on one spare. Kept for the rounds that are already open |
| Split a failed task among the other workers | A new binding and exchange format for each split |
| Workers time a small benchmark | It misses the link, and the stolen time between two samples |
| The plan names the workers to leave out | Chosen. Every consumer reads the same list, and it changes only between rounds |

One control replica of each hop makes the list, so no operator measures another's nodes. It needs no consensus: it lives in the handler of the entry's stream, and a wrong list costs only time.

Without a spare, the plan lowers P. At P = 12, that adds 9% to each worker's bytes, where a second task adds 100% to one worker's, and so to the hop's time. Slowness alone lowers P
only if each partition gains a round interval divided by P − 1, and at least 50 ms. Workers beyond P used to take turns, which made every pair of two hops' workers a connection. They now do so only in whole sets of P.

## What to measure

| Measure | Flaw |
| --- | --- |
| From a task's last input to its end | A late source makes its consumers look fast, so the other workers look slow |
| The time for which any input is arriving | A slow sender makes its 8 consumers look slow |
| From the close until most input parts are processed | Chosen. A slow source delays one part, and a slow consumer all. It needs agreed clocks, and a threshold above their error |

An idle worker cannot be measured. Trying each again every minute would, with ten slow workers in the network, slow over half of all rounds. So its last excess decays, and it returns only in place
of a worker that is slower now.

## What failed

At the full burst, P changed every second or two, and fell from 46 to its limit of 37, and in another run from 25 to a mean of 22.

- The first rule left out every worker whose excess was above the cost of a partition. But on noisy hosts the excesses form a continuous range, and the round then waits for the next slowest worker.
  The gain is the gap to that one, and the rule now uses it.
- Leaving out a worker shifted the tasks of all later ones, so 30 to 50% of the Peel tasks had another source than a round earlier. Those were up to 13 ms later at the 90th percentile.
  A spare now takes only the replaced task, and consumers connect to the spares in advance.
- The excess was the median of 7 rounds. With a deviation of about 20 ms from round to round, that named many workers by chance, and missed those that stall in some rounds. It is now a moving mean.

Most of the tail is not persistent. A Peel ended a median of 32 to 36 ms after its last source, and 94 to 115 ms at the 98th percentile, which is about what a round of 40 workers waits for. No roster removes that.

## The other causes of cascades

- The median of seven lag samples is high whenever a node is busy for half of each round. A node without a replica now needs seven high samples, and a replica five. A replica cannot need seven:
  one that is paused for 90 of every 100 ms has about 70% high samples.
- An overdue task was copied even if all of its peers were as late. It must now trail half of its fetch's sources by 0.5 s.

## Result

With 200 members, P = 4 and five workers a hop, two workers of one hop were paused in turn. The spare replaced the first, and the second lowered P to 3. No round was skipped.
The machine had a load of 200, so that run shows only the mechanism. In a second run, 75 processes were starved so badly that 4 of 30 workers were unavailable at once, and P fell from 6 to 3.

On 2-core machines with 15,000 members, P = 8 and nine workers a hop, no worker changed its outlier level in 30 s. The changes were not measured alone.
