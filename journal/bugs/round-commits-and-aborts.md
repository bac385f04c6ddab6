# One round got both a signed commit and a signed abort

It was a documented limit, and a model that wrote none of the code reproduced it on real processes. Mailbox control was restored to before a commit that the entry had not received, while the shard that had applied it was down.

**Cause.** A restarted control replica waited only `round_timeout` for the shards' last decisions.

**Fix.** It aborts no round until every shard has answered, or a new round has committed.

**Cost.** If a control replica restarts during a shard's outage and leads, open rounds stay undecided until the shard returns. None could commit in that time anyway.

**The case that remained.** If all mailbox nodes were rolled back before the entry had stored a decision, no group held it, although its signature was out. The entry stored it only with its next plan.
Now each control replica offers its newest decision to the entry's control group, and signs it for others, with its indexes and round key, only once that has committed it. A rollback can then lose only a decision that nobody has seen.
The shards still apply it at once, because the entry fetches replies only after the signed decision.

| Median time from a round's close to a member's signed decision, ms | Without the commit | With it |
| --- | --- | --- |
| On loopback | 322, 325, 326 | 324, 317, 324 |
| In three sites 40 ms apart | 397, 400, 390 | 426, 431, 432 |

These are alternating runs of `baseline.toml` and `three-sites.toml`, of 20 s each with 60 members and one shard, on a busy 32-core Xeon VM. On loopback that figure is mostly the entry's delay of frames, which could hide a few milliseconds.
The median from send to read was 518, 496 and 479 ms against 477, 502 and 456 on loopback, and 901, 873 and 843 against 904, 955 and 953 in three sites. So the price is about one commit: 35 ms between sites.
Decisions now also wait for the entry's quorum, without which no round opens. `hush_mailbox_release_duration_seconds` has the wait.

**Test.** `TestRolledBackControlAbortsNothingWithoutEveryShard`, `TestDecisionThatNoOtherGroupStoredIsNotRepeated` and `TestReleasedDecisionHaltsARolledBackTier` in `internal/role/mailbox`.
A reproduction with processes waited for a hop to verify a commit while the entry was dead, which can no longer happen. The first of these tests has its schedule.
