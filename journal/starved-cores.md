# Cores that are withheld and then return

## Problem

In the alert, hosts that withheld a tenth of the CPU time caused minutes of refused uploads. Does any collapse outlast a far deeper starvation?

## Method

Each network had 21 nodes and its generator on 8 of 32 AMD EPYC cores that nothing else used, with four networks at a time. It had 250 members on `normal`, 440 phones, 120 deliveries/s, a photo in 15% of the phones' messages, and a small flood.
For 25 s, `taskset -a -p` moved some nodes to one core, beside 8 to 20 busy loops. The load continued for 30 s after the cores returned, and the drain for up to 25 s. Each run had a new seed, and two commits alternated.

## Results

Times are in seconds after the cores returned. The p95 is of the texts between members on `normal` that were sent in the first 3 s. It was about 1.1 before the starvation.

| Starved | Commit | Runs | Text p95 | The queued uploads' end |
| --- | --- | --- | --- | --- |
| The entry | 4d3d27e5 | 3 | 1.2 to 1.8 | 8 to 13 |
| | 8f96667e | 3 | 0.9 to 2.0 | 2 to 3 |
| Hops 2 to 5 | 4d3d27e5 | 3 | 1.2 to 6.9 | 13, 18 and over 55 |
| | 8f96667e | 3 | 0.9 to 2.9 | 1 to 3 |
| Every node | 4d3d27e5 | 3 | 5.4 to 9.7 | 14 to 17 |
| | 8f96667e | 15 | 3.9 to 13 | **48, 54, and over 55 in 13 runs** |
| | 9e25d2d4 | 12 | 3.4 to 14 | 11 to 39, with a median of 21 |

No run lost a text or a verdict, gave a wrong answer, or had a panic. The starved mailbox tier was hardly slower, so those runs show little. With every node starved, the p95 was under 2 s again for the texts sent 3 to 15 s after the return.
The first two commits' comparison had a busy host, which withheld up to a fifth of the CPU time.

- **The first pacer of uploads made the worst case worse.** Presumably it took a starved entry's late Pongs for a slow uplink. The stall ended with later changes, among them the one that lets an upload follow a path that becomes faster. They were not timed alone.
  On the shared machine, 12 busy loops starved the nodes too little, and I first thought that the stall did not repeat.
- **The queued uploads still end later than on 4d3d27e5 when every node is starved,** by 5 s in the median, and sooner in the other cases.
- **The throttle outlasts its cause.** In 4 of the last 12 runs, `IsOverloaded` stayed true for 26 to 38 s, although texts were on time and under 4% of the writes were refused after the first 5 s. That fits the [deliberately slow rise](../docs/entry.md#overload) of a replica's allowance after late reads, which was not confirmed.
