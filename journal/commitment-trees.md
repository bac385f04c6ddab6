# Commitment trees: sharing a signature without linking onions

## Problem

One Ed25519 signature per onion costs a hop 22 µs, more than its whole budget of about 15 µs. A Merkle tree shares one signature among
several onions. But it costs bytes in every reply, and it puts hashes of other members' trailers into each report.

## Cost

Commit and mask at position 3, on library cryptography. One core of a shared AMD EPYC VM, range of three runs:
`go test ./franking -run - -bench CommitAndMask -cpu 1 -count 3 -benchtime 200ms`. The machine's speed drifted during the run,
by about 1.4x, so neighboring rows are only roughly comparable.

| `commitment_batch` | Trailer bytes | µs per trailer |
| --- | --- | --- |
| 1 | 485 | 22.1 to 24.0 |
| 2 | 645 | 12.1 to 17.4 |
| 4 | 805 | 6.5 to 8.9 |
| 8 | 965 | 6.0 to 6.1 |
| 16 | 1,125 | 3.8 to 3.9 |
| 32 | 1,285 | 2.8 |
| 64 | 1,445 | 2.3 to 2.4 |

Each doubling adds 160 bytes to every reply, or 1.15 MB to an hour at two slots a second. Past 16, that buys 1 µs or less.

## What a path reveals

These arguments are on paper only. Take an honest hop, and an adversary that holds the hops on both sides and some recipients.

**A recipient can trace its own message, with or without trees.** It has the seed, so it can compute the trailer on every link. The question
is whether it learns anything about other onions.

**With the previous hop, it learns nothing new.** That hop produced the input and its order, so it can already compute every leaf, index and root of
the full groups. A path is a function of the input alone. To find a neighbor in the output, the adversary needs that neighbor's mask: the shared signature and
hashes are masked with the rest of the trailer, under a different key for each onion. If they were appended after the mask, equal signatures would divide
the output into groups of 16 known inputs.

**Output order would break this.** The previous hop can map every leaf hash to its input. A sibling hash would then say which input is next to the
recipient's message in the output, and an adversary that owns many onions would recover much of the permutation.

**Leaves need no salt.** A salt hides a guessable value. Each chain starts with a tag that is pseudorandom under its sender's seed, and from hop 2 onward it is
masked as well. Whoever can guess a neighbor's chain has either seen that link, and so knows the order, or holds that message's seed. A salt would cost
16 bytes at each hop, 80 in each reply.

**A shared root does reveal adjacency.** Someone who can open two trailers (a recipient of both, or moderation) can see that they were input
neighbors. At hops 2 to 5 that order is the previous hop's secret shuffle, which is independent of the members. At hop 1 it means that two senders, both already
known to that party, were close together in one entry shard's batch. It says nothing about any recipient, and a salt would not hide it.

**Padding is pseudorandom,** so a path does not show a recipient that its group was the partial one at the end of a partition. Each padding leaf is a PRF of
the previous leaf under a secret round key. That needs no group number, so the output does not depend on how a worker divides its input among cores.

## The leaf index must be hashed

With `leaf = H(0x00 || chain)`, two equal adjacent inputs give equal siblings, and the low bit of the leaf index can be flipped without changing the root.
A hop can send such duplicates, since they are dropped only after the commitment. The result would be an altered report that verifies. So a leaf hash
covers its index, at no cost in bytes. The signature covers the depth, which lets a report state its own layout.
