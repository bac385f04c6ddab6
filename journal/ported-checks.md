# Checks whose process-level schedules no longer apply

Each bug that was found on real processes has a reproduction with the command line. Some of those need a mechanism that a redesign removed.
Each was run again on real processes with the adaptation below, and a test in the project covers its behaviour.

With digests, newest-first reading and the one-second `low` schedule (commit 99041aef), 133 of the 141 unmodified reproductions pass, and none shows its bug.
The other 8 are those of the table, and stop with a harness error. Adapted, 7 of them pass, and the last one times out.

| Behaviour | Why the original schedule stops | Adaptation | Covering test |
| --- | --- | --- | --- |
| A restore keeps a group's nickname after an earlier request was accepted and withdrawn | The admin no longer lists a withdrawn request | The admin accepts before the deletion | `client.TestRestoreKeepsTheNicknameOfAGroupAfterAWithdrawal` |
| A member who deleted a pending chat twice still leaves the group | The same | Both deletions are offline | `client.TestSecondDeletionKeepsTheKeyOfAnAcceptedRequest` |
| A restored profile does not join a group after a logged withdrawal | The same | The admin accepts offline | `client.TestRestoreKeepsAWithdrawal` |
| A member who asked to join on the first release exchanges posts after its upgrade | The entry refuses the old client | The member upgrades before it reads the welcome | `client.TestRequesterOnRelease1ExchangesPostsAfterItsUpgrade` |
| No round has both a signed commit and a signed abort | No hop sees a commit while the entry is down | Check that, then restore mailbox control as before | `mailbox.TestRolledBackControlAbortsNothingWithoutEveryShard`, `mailbox.TestDecisionThatNoOtherGroupStoredIsNotRepeated` |
| A malformed welcome does not stop the client | The peer program uses the earlier `Handler.FillSlots`, and fields that have moved to `client/internal` | The new signature and packages | `client.FuzzGroupEnvelope` |
| A contact's copy of a post does not hide the post | The same | The same | `client.TestContactCannotHideAnotherMembersPost` |
| A member catches up after rounds whose index exceeds one frame | The same | The same; see below | `mailbox.TestRangeIndexesOfBusyRoundsFitInFrames`, `mailbox.TestDigestsCoverEveryAbsence` |

Two adapted runs are weak evidence, so their tests carry the check. In the third, polling never saw the member in the roster, so it may not have been admitted.
In the fifth, no hop saw a commit while the entry was down, so no round could get two decisions.

The last schedule relied on the write burst of a returning member, which no longer exists. Its senders did not finish within the limit of 1,200 s, so it never reached its check.
In an earlier run with `Boost` and 3 bursts, a burst of its 48 senders added about 46,500 hints, so a range of 1,024 rounds stays far below the 1,048,576 that fill a frame.
Only the tests check that limit. A returning member now reads digests, and the entry's test of a truncated index went with the requests for ranges.
