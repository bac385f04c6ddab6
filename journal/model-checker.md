# Checking what members see

## Problem

`hush-bench` passed soaks of millions of messages while ordinary use lost messages that their senders saw as delivered. It judged rounds and
fragments. Its members never blocked, left, deleted or restored, deleted each message on reading it, and always called `Close`. Its outages lasted 14 s.

The rule to check: a message marked delivered is shown to each running recipient who is entitled to it and has not blocked its sender, or someone is told that it was not.

## Two checks

| | `hush-bench` actions | `client.TestModel` |
| --- | --- | --- |
| Network | Real processes | The sequential simulation, with real franking |
| One run | 200 members and about 50 actions in 2 minutes | 4 members and 60 actions in about 0.1 s of CPU |
| Conflicts | One action for each member at a time, so that entitlement follows from time windows | Any interleaving, also offline |
| Finds | Timing, the session, disks, moderation | Nearly all faults of logic |

The model's oracle reads the exported API only. Every action is valid in every state, so a failing schedule is minimized by deleting spans of it, usually
to under 8 actions. We did not use `rapid`, because CI should draw the same schedules each time.

At first only the schedule was seeded, and five failures never recurred. `testing/cryptotest` now seeds the keys, and the client draws its other choices from `crypto/rand` too.
That seeds a whole process and forbids parallel tests, so each run has its own process. Seeding was not enough: map order changed the sequence of the draws, and a
test that compares every record of two runs found the last such loop, over resend requests. The five failures remain undiagnosed.

## On the released code

The checks were copied onto 967e97a. The benchmark needed `client.Kill`. The model needed a stub for `ListGaps` and `ConfirmRestore`, and its own copy and rollback.
The host was heavily loaded during the runs of both versions, which adds to the counts of `missed_deadline`. One run each.

| Check | 967e97a | Now |
| --- | --- | --- |
| `TestModel`, 100 schedules | 67 fail: 31 `silent_loss`, 18 `missed_deadline`, 10 `silent_restore`, 4 `forbidden_read`, 2 `false_removal`, 1 `no_admin`, 1 `undone_block` | None |
| `member-actions.toml` | 312 `missed_deadline`, 27 `unread_message`, 14 `false_warning`, 6 `forbidden_read` | None, with seeds 1 and 2 |
| `long-outage.toml` | 524 `false_online`, 416 `missed_deadline`, 212 `failed_message` | None |
| `rollback-epochs.toml` | 340 `unread_message`, 52 `missed_deadline`, 38 `missing_case` | None |

Kills without `Close` and the check of each author's order found nothing in either version.

## What the model found in the fixes

| Schedule | Fault |
| --- | --- |
| A rollback, or a day's delay, during a long text | It stayed `saved` while its fragments were written again |
| A run of two rounds, then a return to older files | Texts preceded the run's entry in the profile log, so the files were never known to be old |
| A post spans a change; an offline member is then removed | The member read its removal first, closed the group, and lost the post |
| A post spans two changes, the second of which mutes its author | Readers judged it by the channel that they read last: `failed`, and shown |
| A lagging member pastes a link, and is removed | The admin added it again, and it never learned that |
| A restored admin reads a member's request before the group's channel | It welcomed the member to an old version |
| A member leaves, restores and posts | `delivered`, and shown to nobody |
| A member adds a contact, deletes it, and returns to an earlier copy | The profile log had forgotten the contact, whose messages were never read |
| A member is offline during a change and the rollback that erases it | It stayed on a dead channel until it posted |

## Wrong guesses about the oracle

- At first any notice excused any earlier message. The released code then passed every schedule with restores, because it warns of each message that it
  loses. Now a notice excuses only what was sent before the loss of data, and a notice of loss without one is a violation.
- `saved` for over three rounds is not a fault by itself: a post stays `saved` until its author has read the channel. The promise is about the mailbox.
- A message that a rollback erases is stored again in a new round, and an ended block no longer covers it.

## Still open

[lost-state](lost-state.md) closes the failures that more seeds found.

Files that were copied during the last run cannot be told from current ones, so such a profile does not say that it lacks its own later messages. The oracle does not require that.

## Limits of the model

After a rollback, admins who missed an erased departure list that member until they remove it.

## Corrections of the oracle

Seeds from 3100000 on failed in 16 schedules. Eight passed after other fixes of the same day, and four were bugs of [requests](bugs/request-with-erased-key.md) and [departed authors](bugs/post-of-departed-author.md).
The rest, and four later ones, asked for more than a client can know. The first exemptions for them [were too wide](bugs/model-excuses-too-much.md).
