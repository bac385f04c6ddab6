# After a loss of mailbox control, a shard's later loss announced too little

Found by a model that wrote none of the code, testing suspected faults. A post from before both losses stayed `delivered`, and was never shown.

**Cause.** Control replayed only the decisions since its own loss, and the shard announced only those.

**Fix.** A shard's loss starts after the last decision that the shard itself applied, whatever control retains.

**Cost.** None beyond that of [the first fix](accepted-loss-announces-one-round.md).

**Test.** `TestEveryLostRoundIsAnnouncedAndNoIndexIsReused` in `internal/role/mailbox`.
