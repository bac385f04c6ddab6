# The bytes of a foreground member

## Problem

A foreground member used 64.6 MB an hour among 15,000 members at the burst's rates. The limit is 70, and the aim 50. A share has the size of an answer, so a shorter row would also relieve four links between servers.

## The budget

Computed from the formats, for the full burst: 7,200 rounds an hour, 87 rows in a bucket's segment and 78 in the broadcast segment. The same calculation gives 64 for the measured run.

| Part | Bytes in a round | MB/hour |
| --- | --- | --- |
| Answer: 4 rows | 4,352 | 31.3 |
| Query: 4 bits for each of about 1,400 rows | 700 | 5.0 |
| Offer's hints | 660 | 4.8 |
| Digest, round key, and framing of three frames | 180 | 1.3 |
| Index's hints | 660 | 4.8 |
| Onion, reply, receipt, signed indexes and their framing: a Low member's measured 22.5 MB, less its hints | 3,000 | 21.6 |
| Total | 9,550 | 68.8 |

A row is 11 bytes of index and count, the write ID (16), the body (512), the trailer (485) and the mailbox tier's signature (64). It has no padding: 1,088 is a multiple of the kernels' 64 bytes.

## Options

All on paper. None was built.

| Option | Saves, MB/hour | Why not |
| --- | --- | --- |
| Omit the tag (32), the leaf indexes (5) and 3 bytes of the index, and XOR the sender binding (16) into a signature | 1.6, or 0 with rows aligned to 64 bytes | They are masked, and the masks' seed is inside the encrypted body. Cursors would store, and franking would verify, a second form of trailer |
| Omit the write ID | 0.5 | It is the body's IV, and cannot be derived without the plaintext |
| Rows with the first 160 bytes of the body, and second rows for the rest | About 7 | A fifth of the messages need two slots, and the table grows by half. A group with 5 posts/s would use 3.3 of 4 slots instead of 2.7 |
| Three slots | 9 | That is 6 rows a second, with no slack at the 6 messages/s that must stay live |
| Hints of 3 bytes | 1.2 | A member with 200 channels would match a false row in one round of 200, and spend a slot on it until it leaves the window |
| Golomb coding of the sorted hints | 0.8 | A parser and CPU time in every round, for 1% |
| [Sub-tables, or shorter windows](live-reads-client.md#the-windows-budget-and-sub-tables) | Up to 4 | Longer waits in lively groups |
| A truncated table digest | 0.1 | An entry that finds a collision gets two shares under one pad |
| Mix replies without room for a record, in three rounds of four | 2.5 | It changes a released format, and quarters the mix reads that back up live reads |

**50 MB is out of reach with this design.** Answers and the mix slot alone take 53. Everything above that costs no latency saves under 4 MB together.
Even a record body of 192 bytes instead of 512 would save only 14 MB in rows, onions and replies, and cost longer texts a round for each further fragment.
