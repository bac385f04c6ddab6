# Repeated brief restores forked a group with one admin

**Found by** the [seventh check](../final-check.md#finds-of-the-seventh-check), on real processes. Ten restores in 150 s left two members with `group_diverged`.

**Search.** `TestModel` could not find it: each of its restores is followed by a minute without rounds, and it seldom has three. A separate search ran schedules of 130 steps in the simulation, with 6 members, one admin, and about 11 restores with outages of 1.5 to 7 s.
Its oracle required one key, every delivered post, equal totals and no `group_diverged`. On the old code, 5 of 480 schedules failed: one fork, and four lost posts. Their traces and a reading of the code gave five causes.
The record of the real run is gone, so it is not known which of the first three it had.

**One honest admin can fork its group.** If it goes offline between writing a change and reading it, and the servers lose the change, it proposes another. The witnesses of the first have the earlier trailer, so everything depends on their retransmission being read.

| Symptom | Cause | Fix | Test |
| --- | --- | --- | --- |
| A fork | Only the newest four brief losses retained a superseded version's channels. After four more, nobody read a late witness's retransmission | Every brief loss retains channels until the member has read its window | `TestLateWitnessOfABriefLossDoesNotForkTheGroup` |
| A fork | A witness assembled a retransmission from a head that a restore had erased and a later last fragment. It took that for a stored copy, and replaced the round of its own copy with it, so the next restore repeated nothing | A copy with any lost fragment is retransmitted, and the retained round never decreases | `TestChangeThatIsAssembledAcrossALossIsRetransmitted` |
| A fork | A member who had replies in two losses, and learned of both from one index, recorded one loss from the first to the last. It then ignored the retransmission between them | Each loss is recovered separately | `TestTwoLossesInOneIndexKeepTheRoundsBetweenThem` |
| A lost post | The first cause, for a post that was retransmitted on a superseded version's channel | An author uses that channel only while every member retains it, and otherwise seals the post for the current one | `TestPostOfABriefLossReachesAnAbsentMemberAfterAChange` |
| A lost post or text | A rewound cursor claimed to have counted the mailbox up to the loss. A page that was no newer raised its oldest round past unread records, and a second rewind skipped those | The claim ends before the unread records | `channel.TestSecondRewindKeepsTheUnreadRecordsOfTheFirst` |
| A lost post or text | A live row was accepted if any index had shown its round as committed, even if a later one showed it as lost. It took the index of a new record. This needs a front that outlives the restore, or replays rows | A later index revokes the commit | `TestRowIsRefusedAfterTheLossOfItsIndexedRound` |

| Rejected design | Reason |
| --- | --- |
| Retain channels for every brief loss for 30 days | Almost every version of a busy group would keep two readers, and each is tested against every digest of an absence |
| End the retention at the window's end by the clock | A member who returns after two days would not read a retransmission that everyone else has followed |
| Erase the stored fragments of lost rounds | An accepted loss names no shard. A mailbox that kept the record drops the repeated write, so the envelope would never be complete |

**Cost.** A version that was current during an abort keeps two readers for one to two days. That was not measured on a phone.

**A wrong statement.** The manual said that a mailbox stores one copy of a retransmission. A change with its trailer takes two fragments, whose last has a random digest field, so each witness stores its own.
