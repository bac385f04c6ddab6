# Digests

## Problem

A returning member downloaded every round's index: 251 MB of a phone's 674 MB a month, seven eighths of it dummies, because each round is padded. Mailbox control built each member's copy.
The member then probed each of its groups, and that set of addresses is a fingerprint for the exit. [The manual](../docs/mailbox.md#digests) describes the result.

## Bytes of an absence

`go test -v ./internal/bench/digestsize` builds digests with the production code, for a modelled number of mailboxes. These are means over the time of day, without TLS, TCP and IP headers.
The indexes are the measured 8.5 MB a day.

| Absence | Indexes | One idle bucket | 64 idle buckets | 400,000 daily members: bucket | Their groups |
| --- | --- | --- | --- | --- | --- |
| 5 minutes | 30 kB | 6.3 kB | 3.7 kB | 3.5 kB | 3.6 kB |
| 44 minutes | 260 kB | 24 kB | 11 kB | 13 kB | 28 kB |
| A night of 8 hours | 2.8 MB | 206 kB | 79 kB | 108 kB | 122 kB |
| A week | 60 MB | 4.2 MB | 1.6 MB | 2.2 MB | 1.0 MB |
| 30 days | 255 MB | 18 MB | 6.7 MB | 9.4 MB | 4.2 MB |

An open also gets the indexes since the last issue: 30 rounds on average, or about 5 kB. The model's load is assumed, and not measured: 1.5 planned writes a second for each bucket, and 3.5 million posts a day in 167,000 groups.

No span is longer than 10 minutes. A contact's address lasts that long, so a day's digest would merge almost nothing.
On paper it saves the headers and most of the padding's margin: a sixth of the bucket's bytes, or 0.3 MB of a week.

## Decisions

| Question | Options | Choice |
| --- | --- | --- |
| What does control learn of a write? | The address; 8 bytes of its hash; 16 bytes | 16. With 8, an entry could search all tokens, and follow a group through the issues. A hint is then one AES block |
| What sets a bucket digest's level? | The indexes' planned load; the span's total of distinct mailboxes; a second planned load with a lower floor | The last. The first doubles the bytes. The second tracks who writes, as [a level must not](padding-level.md), and needs every bucket before it can build one |
| Where do the dummies come from? | A secret and the span; those and the content | The content too. After a rollback, a span is signed again with fewer real hints. Equal dummies would show the lost ones, and fresh dummies beside equal hints would show the rest. So the salt changes with them |
| When are the 10-minute digests built? | On demand from stored tokens; by the leader, as a command; by the state machine, a slice with each decision | The last. On demand, a member who returns after 30 days to a cold cache costs control about 2 s, on paper |
| Signatures | One for each digest; a Merkle tree for each span | One each: 256 in 30 s. A path among 256 buckets has 256 bytes, which doubles a short digest |
| Who caches? | The entry's shard replicas; the dedicated fronts too | The replicas. A front serves only live connections, which phones do not open |
| Rounds of an earlier release | Derive their digests; keep their indexes | Keep them until they expire. Their hints are the writers', and the shards stored no bucket. Their group digests are incomplete, so a member probes as before |
| When do digests start? | At the mailbox tier's upgrade; at the entry's | The entry's, which may be days later. The earlier entry needs the hints that digests erase |
| False matches of a group digest | 1 in 64 for all | 1 in 256 up to 60 s. A background member with 50 channels would otherwise spend half of its slots on them |

Two leaks are new. Whoever knows an address can find its bucket, by testing it against each digest; that matters only to a thief of a shard's disk. And the mailbox tier could give two entry replicas different group digests, as it could with the broadcast index.

`TestComparingDigestLevelsRevealsNoCountAndNoMailbox` gives the entry both levels of busy and idle buckets. Four statistics have an AUC within 0.08 of a half. Without dummies, each has 1.
With dummies, but hints that ignore the span, the count of shared hints has 1.

## Server cost

`go test ./internal/role/mailbox -run '^$' -bench DigestIssue` ran on a Xeon VM with a load average of 36 to 44. A day's last issue, with 3.5 million posts in 140,000 mailboxes, took 1.2 s, nearly all for the group digests.
That is 4% of a core on a replica that is asked for it, and no member waits: the entry serves the previous issue and the rounds' indexes meanwhile. Sorting the tokens once for all spans gained nothing measurable.
A round that also stored a slice took 4.5 and 5.2 ms in two runs, against means of 2.7 and 6.5 ms.

A first guess was that the earlier days could be built on demand. At a second each, the first member to return after a week to a restarted replica would wait 7 s. So a replica loads them when it starts.

## The rounds' indexes

A round's two indexes took about 340 bytes, two thirds of them signatures and headers. One signature now covers both, and the directory's digest and the broadcast hints' hash are signed but not sent. That leaves about 150.

| Measure | Before | Now | Target |
| --- | --- | --- | --- |
| `workloads/phones.toml`: `low`, MB an hour with IP headers | 17.5 | 16.0 | 16 |
| The same run: `normal`, without headers | 80.6 | **76.9** | 75 |
| The same run: `monthly_mb` | 674, as published | 421 | 450 |
| `BenchmarkNetworkIdleTraffic`: `normal` | 76.7, as published | 74.5 | 75 |
| The same: Data saver with 20 groups, MB a day | 13.5, as published | **7.0** | 5 |

The first two rows are from one run before and one after these changes, both with digests, with the command of [the phones' table](../docs/performance.md#phones), on a machine with a load average of 40 or more. `low` had one frame in 1.5 s.

| Change | Gain by itself |
| --- | --- |
| One signature and one header for both indexes | 1.3 MB an hour, computed |
| Broadcast hints of 20 bits instead of 32, in the index and in offers | 0.1 MB an hour for each copy when idle, and 3.8 MB at 700 posts a second, computed |
| 16 segments in a live window instead of 32 | 76.06 to 74.50 MB an hour when idle. `BenchmarkQueueing` is unchanged in all seven loads |
| One signature for three rounds | Built in the commit "Send each round's two indexes under one signature, with short hints", and removed. It computes to 0.4 MB an hour for a frame in 1.5 s, and doubled control's signatures. With a frame each second, indexes leave one at a time |

The broadcast segment now holds 1,536 rows, which is 4.4 times the alert's 350. The window's limit stays at 1,024 rows, but it always has two segments, so only such a burst pays for a larger table.

## What is missed

- **The broadcast hints are still sent twice on `normal`,** in 40 bits together instead of 64. An offer precedes the decision, and its hints derive from the address. The index's are signed, and the writer chooses them.
  Without the offer, a live read waits for the decision. Without the index, a front could hide a post until the next group digest. One copy needs the shards to report the offer's hints and dummies to control, and a way back when a front fails.
- **`normal` exceeds 75 MB an hour in a busy network.** Live answers take 31 MB and read slots 25 MB, and the rest has no unused bytes. Omitting one read slot in eight would save 3 MB.
- **Data saver exceeds 5 MB a day.** Its slot in 40 s alone takes about 5 MB. With a slot in 80 s, a member's own post and a join took over the promised 3 minutes in the client's simulation.
  Its digests take 1.8 MB with one bucket, and compute to 2.2 MB for 400,000 members. Neither depends on the number of groups.
