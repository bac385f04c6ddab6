# One round got both a signed commit and a signed abort

It was a documented limit, and a model that wrote none of the code reproduced it on real processes. Mailbox control was restored to before a commit that the entry had not received, while the shard that had applied it was down.

**Cause.** A restarted control replica waited only `round_timeout` for the shards' last decisions.

**Fix.** It aborts no round until every shard has answered, or a new round has committed. One case remains: neither the entry nor any shard still holds the decision, as when all mailbox nodes are rolled back before the entry stores it. Closing that needs a commit by the entry before each decision is released, which was not tried.

**Cost.** If a control replica restarts during a shard's outage and leads, open rounds stay undecided until the shard returns. None could commit in that time anyway.

**Test.** `TestRolledBackControlAbortsNothingWithoutEveryShard` in `internal/role/mailbox`. `TestDecisionThatNoOtherGroupStoredIsNotRepeated` shows the remaining case, and is expected to fail.
