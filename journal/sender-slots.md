# The sender's slots and the p99

## Problem

A member has one slot in a round of 0.5 s. In `burst.toml`, a hundredth of the texts has 1,500 bytes, and so the p99 is that of a text of several fragments. Any lost slot would show in it.

## Fragments

A record has 508 bytes, or 492 in a chain. A direct text adds about 95, and a post 115, or 230 with its author's name and proof.
So 20 to 160 bytes take one record, 600 take two and 1,500 take four, directly and in groups. Three records hold 1,476 bytes, so no saving of overhead reaches three.

A text of four records takes 1.5 s, the wait for its first slot (0 to 0.5 s), the send's lead (0.12 s) and the servers' time.

## The order of the queue

A queueing model of the full burst: 100,000 Zipf senders of at most one message a second, 500,000 messages, and 0.65 s from close to answer. A conversation stays in order.

| Order of a sender's conversations | p99 | p99.9 | Maximum | Over 2.5 s |
| --- | --- | --- | --- | --- |
| No queue at all, the floor | 2.29 | 2.72 | 2.8 | 0.56% |
| **In turn (kept)** | 2.36 | 2.93 | 12.5 | 0.71% |
| Oldest message first | 2.38 | 2.83 | 7.4 | 0.73% |
| Fewest remaining fragments first | 2.35 | 2.98 | 15.0 | 0.69% |
| Earliest finish without a queue | 2.36 | 2.99 | 7.6 | 0.72% |

We expected the order to matter. All queueing adds 0.07 s, and the best order saves 0.01 s of it. Turns stay, because under oldest first a text of 8 KB delays every other chat by 8 s.
The p99 moves one to one with the servers' time, and meets 2.5 s up to 0.79 s.

## What the slow deliveries waited for

`burst.toml` at 2,000 members for 90 s, with 40 quiet groups, one of 4 posts a second, and the flood in proportion. Each round from a send to its last attempt was classified from the history.

These are single runs with one seed and 24,126 deliveries, on a quiet machine, before and after first posts carried their names. The servers changed between them too.
Three runs on an overloaded machine gave a p99 of 4.1 to 39.6 s, with offers that were seconds late.

| | Before | After |
| --- | --- | --- |
| p50; p99 | 0.63 s; 2.00 s | 0.50 s; 1.88 s |
| Deliveries over 1.8 s | 332 | 273 |
| Of those: four fragments, and nothing else | 191 | 186 |
| Behind another text of the sender | 72 | 69 |
| Behind another text and a record that was no text, such as a name | 26 | 1 |
| A refused round, and a retry | 26 | 0 |
| At the reader only: over 0.85 s from the last write | 17 | 17 |
| Slots with other work while a text waited, of about 12,700 | 23 | 11 |

`TestLiveMemberSpendsEverySlotOnAWaitingText` holds the result: a member who receives 4 messages a second sends 1,500 bytes in 4 rounds, and in 5 after a refusal, without a read through the mix.
A report without a verdict still takes every other slot, for its own deadline.
