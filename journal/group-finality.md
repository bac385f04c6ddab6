# When a group's chain is final

## Problem

[The review](review-group-resolution.md) left three faults of one kind. In each, a dishonest admin wrote a change on a fork channel, and readers believed its claim about the past:

1. A trailer of a lost round let a hidden change replace 30 days of history, including its author's removal.
2. A claimed round without any trailer made absent members refuse delivered posts.
3. After expiry, the earlier of two copies won, and counted as a confirmation.

**An aborted round yields no trailer.** A sender gets one only in a mailbox's result, and `readCommittedRound` computes none for a round that did not commit.
`TestAbortedRoundsLeaveNoRecords` checks the refusal and a later query, and `TestSegmentsPrecedeDecisionAndAbortedRoundHasNoKey` the live rows.
So the first fault needs a real loss, or the exit's operator, who holds the mailboxes and can drop any removal anyway.

## No rule gets both cases right

Ana and Ben are admins, and Cal is offline during a loss.

| Execution | In the loss | After it | After a delay `d` |
| --- | --- | --- | --- |
| Honest | Ana removes Ben | Ben removes Ana | Ana retransmits, with her trailer |
| Dishonest | Ana writes that change to another address, and keeps its trailer | Ben removes Ana | Ana publishes it, with her trailer |

Cal reads the same bytes in the same rounds, because a trailer names no address and the mailbox is gone. For each `d`, a rule either lets Ben undo his removal in the first, or Ana hers in the second.
A witness's statement does not help, since Ana can have an accomplice.

## Options

| Option | Result |
| --- | --- |
| A committed change always wins (`d` = 0) | Any admin whose removal is lost takes the group by writing first, with no preparation, however many witnesses are online |
| The trailer always wins (`d` = 30 days), as before | Any admin who collects a trailer each minute can undo its removal for a month after any loss |
| A removal beats its target's concurrent changes | Both executions are mutual removals, so it decides nothing. Applying both needs a key that neither admin may have, and still lets the dishonest one remove everyone else |
| A trailer counts only if another admin confirms it | The result depends on who was online, and a group of two admins has no other |
| The mailbox signs the address | Only the writer gets that signature. An admin can also hide a change at the right address, by omitting its notice |
| Count the window in committed rounds | It would span a second outage, but members drop old brief losses, so they would count differently and an admin could split them |
| **The trailer wins for 24 hours after the loss** | The first attack needs every witness offline for a day. The second needs a real loss, preparation, and a removal during the loss or the following day |

A day is the interval at which a phone is opened. It is a judgement, and was not measured. A late honest change is discarded and proposed again, so only a mutual removal or demotion depends on it.

## The rule

**A change counts from the round that stored its copy, unless there is evidence of an earlier one, and evidence expires.**

- Within the window, a trailer orders the change and dates it.
- Without one, the claimed round only says where to look for posts. `EnforcedRound` keeps it from forbidding any.
- After expiry there is no evidence, so two rivals have no order, and the member's texts wait. Preferring the change that removes the other's author was rejected: the removed admin's rival would simply remove that author too.

A witness needed one more rule. Its lost original always lies within the window, so it would have kept a change that everyone else discarded. That copy now counts only until the witness reads a retransmission.

`TestChainIsFinalAfterTheWindow` and `TestWitnessAgreesWithAnAbsentMember` are the property tests.
`TestRemovedAdminCannotUseATrailerWithinTheWindow` is the expected failure for the second execution within a day, and `TestLostRemovalHoldsAfterTheWindow` has the first one after it.

## Costs

- A member who was away shows the posts between a lost removal and its retransmission, if that is late or has no trailer. Members who were online always did.
- A returning member reads one fork channel for each expired change, for 30 days. Any member or former member of those versions can contest one, if it has two valid changes. That costs the returning member one link or override.
- An honest fork during a long absence is contested too.

## A post before a departure

A member who posted after its lost removal, and then left, kept `delivered` for a post that readers refuse. It had erased the keys of the channel that brought the removal.
It now keeps them as a removed member does, but only if it has posted since a loss, and marks the post `held`. Marking every such post at the departure would be false for almost all of them.
