# The benchmark checked no edit, total, file or catch-up, and excused too much

**Found by** models that wrote none of the code, reading the checker.

**Symptom.** The full-size alert had no violation, although 95 previews and 5,411 photos were unfinished when its drain ended. No workload edited, reacted or voted.

**Cause.** The drain waited only for texts, verdicts and uploads. The checker's excuses were written for whole kinds of fault, and not for what each fault can lose.

**Fix.** The drain waits for every transfer, and `[modifications]` adds edits, reactions and votes. Each new check failed a build of the client with a planted error, and passed without it:

| Planted error | Violation |
| --- | --- |
| Only the author applies an edit | 35 `wrong_edit` |
| A replaced reaction or vote still counts | 39 `wrong_total` |
| The catch-up ends with the indexes, before the records are read | 3 `false_caught_up` |
| `Sync` returns at the receipt | 51 `false_caught_up`, with phones. A run of 4 s with computers missed it |
| Half of the downloads return one wrong byte | 31 `wrong_file` |
| A quarter of the downloads hang | 26 `unfinished_transfer` |

| Excuse | Before | Now |
| --- | --- | --- |
| A rollback | Any attempt in an erased round ended the checks of copies, tags, attempts and states | Each rollback that erased a stored round explains one more copy, whose tag belongs to its round. Only `delivered` can be undone, and every attempt is checked |
| A notice after a rollback | It excused any earlier message whose author could not write it again | The message's stored round must be erased |
| The recipient's restore | Any notice to either member excused any earlier message | The copy must be able to lack it, its author must be unable to write it again, and the recipient must be told |
| A block or a change of the roster | It excused any overlapping message | It excuses none that was shown and then vanished |
| `retrying` | Once, at any time, excused every fragment | The state must hold between that fragment's receipt and its deadline |

Two checks were wrong, and are now looser:

- After a day between two fragments of a message, its author writes the old one again, because readers would refuse it. [Runs across 84 days](../thirty-days.md#three-months-on-unchanged-servers) showed that as `second_copy`. It is allowed only before anyone has the message's tag.
- Members on `low` learn only the decisions of their own writes. Without a flood, a ramp of over 15 s therefore looked like an outage, and the first send was a `false_online`. In such a workload an outage now counts from its first send.

**What stays unchecked.**

- A message gets no modification if its author or a recipient blocks, leaves or restores in that run, so that the totals need no excuse. Deletions for everyone and pins are absent. `client.TestModel` has those cases.
- A photo goes through the session's upload and download, without `Client.SendFile`.
- A catch-up's end is compared with the call of `Run`, and not with a later reconnection, whose time the client reports too late for a sound bound.
- `missed_deadline` and `late_decision` keep their 3 s for propagation. A member cannot tell a fourth undecided round from a decision that has not reached it.

**Cost.** A run with photos drains for minutes. One more test of about 10 s.

**Tests.** `TestPlantedTransferBugsAreCaught`, `TestPlantedModificationBugsAreCaught` and `TestPlantedBugsInMembersViewsAreCaught` in package `check`, and `bench.TestEveryMemberEndsWithTheLastEditsAndResponses`.
