# The model's oracle excused faults that a client could avoid

**Found by** models that wrote none of the code, reading the changed tests.

**Symptom.** Four exemptions of [the model checker](../model-checker.md) let a mutated client pass the schedules that they were made for.

**Cause.** They trusted the client's own store or gaps, or assumed a loss without looking at the mailboxes.

**Fix.** Without them, 6 of the recorded seeds fail, and none of 150 new seeds in each mix. Each minimized schedule was judged again, and the client was right in those below.
The oracle now records every slot that a mailbox stores, finds a text's copies by their seed, and tracks from the schedule whether its author still has it.

| Seed | Why the client is right | The exemption now needs | Mutation that passed, and now fails |
| --- | --- | --- | --- |
| `contactRollbacks/3100103` | A copy that does not decrypt shows only its own round | A direct text that its author lacks, an erased original, and a `lost` gap at a round that stored a copy's head | The gap is 20 rounds early, and the author's record keeps the original's round |
| `restoresAndRollbacks/3100216`, `3100236` | The servers, the author and the reader each returned to before the message. The reader's input is that of a run without it | No stored head, an author who lacks it, copied files rather than a backup, and no stored record of a run after that copy | No `outdated` notice |
| `restoresAndRollbacks/3100252` | A second rollback erased the copy and the author's log | The same, for the author. Files from during an earlier recovery [need a notice too](files-copied-during-a-replay.md) | The same |

Other members may still hold such a post, but no member relays another's.
A wait of 30 s for timers hid [a bug](false-timer-after-unblocking.md), and is gone. Dropping the timer while a request is open was rejected: after an ordinary restore, texts would be kept although both had agreed to a timer.

Two more seeds had failed without an exemption. `groupRestores/6300168` was [a bug](restored-admin-omits-welcome.md). The oracle was wrong in the other:

| Seed | Schedule | Now |
| --- | --- | --- |
| `contactRestores/6300184` | A member blocks, and restores before any round or copy. Nothing holds that choice | The oracle returns to the previous choice and requires it. It used to accept either state |

**Cost.** None in the product.

**Tests.** `TestModelRegressions` has all these seeds. `TestModelRequiresANoticeWhileTheLogSurvives` has the two neighbouring schedules that the earlier oracle excused.
