# The design of live reads

## Problem

A member read 2 records a second, each through a second trip across the mix. Groups with 5 posts a second fell behind without bound (p50 25 s after 40 s), and 25,000 members had a p99 of 3.7 s
even without the busiest recipients. The target was a p99 of 2.5 s for every delivery, with no weaker privacy.

## Options

All but the last were rejected on paper or in a queueing model.

| Option | Result |
| --- | --- |
| A write slot, and a read slot of 4 records | p50 2.35 s, p99 4.0 s, p99.9 34 s, and twice the onions: a reply reads one mailbox |
| A rare class of onions with large replies | Its cover cancels the saving, and its anonymity set is 32 times smaller |
| Plain fetches of a shuffled table, with cover | The entry sees a group's members choose the same rows |
| Every member downloads its whole bucket | 112 MB an hour in a burst, and far more with groups |
| Private information retrieval (PIR) over all 30 days | Four operators would each store 2 TB, and scan gigabytes for each returning member |
| PIR whose query travels with the next submission | p50 1.43 s |
| **XOR PIR over the last few rounds, from hops 1 to 4, with masked shares** | Hidden while one of four hops is honest, as in the mix. It needs no disk or Raft, because the mix reads what it misses |

## Departures from the first plan

| First plan | Built | Why |
| --- | --- | --- |
| Rows are made after the commit | Before it, under a key that the decision releases | [Three Raft commits less](early-rows.md) |
| A member's own entry shard answers | A front chosen by bucket, on another connection | Otherwise every replica needs every bucket's segments: 8 MB a round at the burst, more than its shares |
| Each hop gets the tables from the mailbox tier, under a signed hash | The table travels with the request, by digest | A pad depends on the digest of the bytes used, so hops need not verify or agree. Any worker can serve any request |
| A window of 8 rounds | 512 and 1,024 rows, up to 32 rounds | It bounds the upload and the work, and gives a quiet network 16 s |
| Slots and caps are directory parameters | Constants of `hush-live/1` | An offer describes its own table, and the ALPN name is the version |

## Review

A language model that wrote none of the design reviewed it on paper, before it was built. That is no audit. It found no reuse of a pad or a vector, and these faults:

| Finding | Outcome |
| --- | --- |
| The exit alone could find a group's readers' buckets, by giving one front another broadcast segment or withholding its keys | Random relays distribute that segment. Its header binds the round key and carries the previous one. An offer does not wait for a late segment. The review suggested a keyed function to choose the relay; local randomness does as well |
| Unsigned offers, reused indexes after a restore, and a hidden last row of a period could lose messages | [Only signatures move a cursor](../docs/live-reads.md#order-and-trust) |
| The time of a query could show whether the previous answer held real rows | A timer that shares no lock with the profile |
| A segment and an index with different noise, or different counts, reveal more than either | One function computes both sizes |
| One account could fill every front | One session for each member key and front, only for its buckets, and a reserve for failovers |
| Writers could search for addresses whose hints survive a full segment | Survivors are chosen by a secret function |
| The order of slots leaks to a hop that is also a contact | It is random in each round |
| Early indexes could differ from the committed ones | One function assigns both |
| Nested hedges would repeat the whole chain for one paused worker | A hop hedges only on the silence of the worker that it called |
| Holding an answer for the decision could cost a round | [Measured](live-reads-servers.md#should-an-answer-wait-for-the-decision): it does not |
| Flooders could still freeze a group | Not a matter of live reads: groups need their own defence |
| Only real rows cost the mailbox tier time, so an entry that isolates a writer could time a bucket's publisher | Open, and not measured |

A front without sessions fetches nothing. So the exit learns which ranges of buckets have had no member in the foreground for a minute, which happens only in a nearly empty network.
