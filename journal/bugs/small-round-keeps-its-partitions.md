# A small round keeps its partition count (open)

Found by a model, by reading and computation.

**How it shows.** The exchange between a hop's workers has P² parts, and is not padded. [Rounds](../../docs/rounds.md) asks for 32 onions in each, so that its sizes say little about the shuffle. An upload round of the alert has about 6, and a quiet write round can have fewer. Nobody has measured what an observer of a hop's internal links learns from that.

**Cause.** The entry takes P from its topology, and lowers it only for missing workers.

**Possible fix.** Lower P by the previous rounds' size, or pad the parts. The first slows the first round of a burst, and needs measuring. Neither was tried.

**Test.** `TestSmallRoundHasOnePartition` in `internal/role/entry` is an expected failure. It covers write rounds only.
