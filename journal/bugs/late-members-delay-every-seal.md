# Members who submit late delay every round (open)

Found by a model, in a [review](../review-design.md).

**How it shows.** Over 64 members of one entry shard who submit just before the seal's timeout delay each round by up to 200 ms.

**Cause.** A seal waits for a deficit of that size, because it looks like the failure of a replica. Its tolerance adapts only to smaller ones.

**Possible fix.** Stop waiting for the same members after several rounds, which needs state for each member. It was not tried.

**Test.** `TestManyLateMembersDelayOnlySomeSeals` in `internal/role/entry` is an expected failure.
