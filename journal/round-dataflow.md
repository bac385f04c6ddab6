# Carrying a round through the chain

## Problem

Killing or pausing any one node must abort no round and add at most 2 s. A round has about 20 stages (peel, exchange, sort and their reverses at five hops), and the reply stages need state that the forward stages left in one worker's memory. No leader may handle per-onion data.

## Options

The first two were judged on paper only.

| Option | Why not, or why |
| --- | --- |
| Each hop's Raft leader assigns tasks, and workers push output downstream | A leader failure puts an election on every task's path. A receiver that dies loses pushed data, so the sender, in another operator, needs a second protocol to push again. Crash, pause and slowness each need their own handling |
| All three replicas mix every round | Failover is free, but CPU and bandwidth triple, against a target of 2.8 X per onion |
| **Consumers pull memoized pure tasks, and hedge** | No coordinator. A lost worker's state is recomputed from its upstream's memory by the code that computed it first. One function, `transport.Hedge`, covers crash, pause and slowness |

## Details that mattered

- **A timeout on a pull hedges the wrong thing.** The mailbox's fetch waits for all five hops, so one paused node at hop 1 would trigger copies at hops 2 to 5. Instead a caller probes only its direct peer, and a task reports itself overdue only for time spent after its inputs arrived.
- **Bind each partition, not one manifest.** A digest of the whole input needs all P partitions before any output, and the exit has no exchange at which to gather them. P bindings, each carrying the plan digest, fix the same thing and need no gathering.
- **Tasks are memoized by plan digest, not by round.** The plan travels in the request, from downstream. Keyed by round, a false plan from a neighbor could occupy the true one's slot. The entry's sealed stage accepts only its own plans, so a false plan never gets an input to bind.
- **A whole-hop rollback erases bindings** for rounds that are still live, which the floor does not cover because it rolls back too. A replica therefore adds no binding for a round that closed before it started. The cost is that a whole-hop restart aborts the rounds in flight.
- **No per-hop filler deadline.** Filling gaps at a deadline makes a reply task depend on time, so two copies could disagree and one would be refused by the binding. A partition's replies are missing only when a whole group is down, so only the entry gives up.
- **The exit does not shuffle or forward cover.** Its operator sees the operations anyway. At the burst, under a tenth of onions are real, so this removes an exchange and most of the exit's signatures.
- **Hop 1 peels on the entry shard's replicas,** which already hold the onions, and which need the replies.
