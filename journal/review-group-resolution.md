# Review of the resolution of group versions

A language model that wrote none of the code read package `group` and its callers, and wrote the dishonest members of
[`group_adversary_test.go`](../client/group_adversary_test.go). This is not an audit.

Most schedules need a retained fork channel. Two consecutive rounds that do not commit are enough for that, so it is a normal state.

## Fixed

| Fault | Cause | Fix |
| --- | --- | --- |
| Any member could replay an honest admin's change that had lost a race. The admins then promoted a demoted member, removed one who had returned, or added a refused one | `FindReproposal` asked whether the chain had had the effect since `Version.Round`, which the retransmitter chooses | It uses the round of an original's trailer, or of a lost one. Without either, only removals count, and from the fork point |
| A removed admin could fill the 32 discarded versions. An honest removal that a later loss discarded was then not stored, and its target read on | All authors shared one limit | Each admin of the fork point has its own, which covers the admins that its branch promotes |

Judging every unproven effect from the fork point was not enough: a cancelled addition never reaches the chain, so it would look pending.

## Open at the time

[The window of a loss](group-finality.md) has since closed all three.

| Test | Why the rule allows it | Possible remedy |
| --- | --- | --- |
| `TestRemovedAdminCannotUseATrailerOfALostRound` | The design accepted it because the admin could have made the change openly. But it can decide up to 30 days later, after its removal | Refuse a trailer if the rival's original survives and another admin has confirmed that. This makes the result depend on who was online |
| `TestAdminCannotBackdateARemovalWithoutATrailer` | A claimed round needs no trailer, because an earlier release's change has none | Give such a change the round of its copy, once no earlier release's change can be lost |
| `TestRemovedAdminCannotPrecedeARenewedRemoval` | Neither copy has a valid trailer after 30 days, so the earlier copy wins, and counts as a confirmation | Let no change on a fork channel confirm a version, and keep reading the parent's fork channel |

## Tried without effect

- A lost removal that its target retransmits first, without the trailer and with a later round.
- A departure that is replayed after a return, on the fork channels of both memberships.
- A return with the same author key, and then a restore from a backup of the first membership. Neither gives a key of the absence.
- Restores from checkpoints that precede a removal. The removed member reads no later post, not even one by the other restored member.

Subgroups and the network's real aborts were not tested.
In particular, it is not established whether a sender can obtain a trailer of a round that aborts, which would make the first open fault cheap.
