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

**After the fixes,** 1,350 new schedules passed. Another 690 added lost replies, kills before an index, background members, accepted losses and a second admin. In 7 of those, a member had a false `group_diverged` notice until its admin's next post.
It had queued a version check behind its retransmission, and the next restore erased only that. A loss now ends a member's checks, and the next has another answer channel (`TestCheckFromBeforeALossCausesNoDivergedNotice`).
Of the next 600, one never ended: a cursor's search had started beyond an index gap, another loss erased that gap, and the search then descended by one index for each read. The record count now bounds it (`channel.TestSkipSearchEndsAfterItsMailboxHasShrunk`).
`TestModel` now has the mix `briefLosses`. It requires that a restore ends every connection: an admin that stayed connected through an outage of under 30 s could write a change whose marker is lost.

## A former member's lost vote

The members who had read a vote before the servers lost it counted it for good. The others never got it, if its author was removed before repeating it.

| Option | Result |
| --- | --- |
| A witness relays the vote | Its round is the witness's word, so a removed member and one accomplice could vote after the removal |
| The total says that it is uncertain | The members who lack the vote would have to say so after every abort that precedes a removal |
| No response of a lost round counts until it is repeated | An accepted loss of one shard covers 30 days of all shards, so every total would be empty until each author had been online |
| **A response of a lost round counts until its author's membership ends** | Chosen. It depends only on the signed losses and the chain, which all members share. A repetition is another update, of a later round |

The cost is that an accepted loss also takes the votes of former members whose mailboxes survived. Totals still differ while the author is a member and has not been online.
The test found a second cause: a member counted a vote that followed a lost removal, if it read the vote first. That vote is now revoked too.

The tests are in `client/response_loss_test.go`, and the model requires equal totals.

## A retransmitted post's position

The last option below [was built later](../action-agreement.md). A retransmission has its original's bytes, so a member who reads only that cannot know the lost round.

| Option | Why it was not built |
| --- | --- |
| Witnesses move the post to its copy's round | Everyone would agree on a wrong order, with answers before their questions. The loss of a shard repeats 30 days, newest first, and would reverse every history |
| Order by the date in the sequence number, if a loss follows it | An abort looks like a loss, so a post that was written offline would move up to an earlier abort |
| Wrap each copy with its original round | It could no longer be the same envelope on its version's channel, which a since removed member's entitlement and the duplicate check rely on |
| A further post lists the lost rounds of its author's copies, and readers take the least | This would work, and gives an author no more than a low sequence number does. It needs a new payload, stored claims for unread posts, and a lower bound for a write whose reply never came |

## Finds of new model seeds

| Seed | Symptom | Cause | Fix | Test |
| --- | --- | --- | --- | --- |
| `groupRollbacks/9100085` | Two admins were on different keys, without a notice | One answered a link with its own change, and then read the retransmission that discards it. The other adopted that snapshot, which it knew to be discarded, and its next change dropped the answer to its check | A member without a warning ignores such a snapshot, and checks. For a day after an adoption, each change repeats the check | `TestWelcomeToADiscardedVersionDoesNotForkTheGroup` |
| `groupToolsRestores/9100039` | The roster listed a member whose state was `returned` | Its second request found the shared link closed, which also ended the first. Admins had that one, and accepted it | A closed link ends only the unsent request, and withdraws one that may be stored | `TestClosedLinkReturnsNoRequestThatWasWritten` |
| `clocks/9100149` | `missed_deadline` | The oracle's. A post was resealed and stored in one round, before the oracle knew its new ID | The oracle matches that acknowledgement after the round's events | The seed |
| `fileLosses/9100015` | A file was shown twice | Profile files were copied during an upload, and put back over a day later. They sealed the message again for new chunks, and nothing shows them that the lost profile had sent it | Open | `TestRestoredFilesDoNotRepeatAFileWhoseUploadTheyHold` |
| `groupRestores/9100169` | A former member showed a post that had failed | Its restored profile found its own departure on an earlier version's fork channel, and then read no further change | During a replay, every fork channel waits for the earlier changes. Doing that always would let the admin of a discarded branch delay its end by a flood | `TestRestoredProfileReadsTheChangesBeforeItsOwnDeparture` |
| `allFeatures/9100196` | A post disappeared for everyone but its author | A backup had it unsent, from before the group's timer. Reading the lost profile's copy made it `delivered`, and kept its timer | It takes the timer that readers compute | `TestHeldPostThatAnotherCopySentGetsItsTimer` |
| `briefLosses/9300205` | A post stayed `delivered`, and a witness refused it | Its author had read a later removal before the retransmission of the lost one. Only a member who had left checked its posts again | A removed member does too | `TestRemovedMemberHoldsAPostThatAnEarlierLostRemovalForbids` |
| `clockRestores/9100152` | A blocked member's post was shown after the unblocking | A backup dated the block by a clock that was 5 hours fast. The import moved the clock's spans and discarded that correction, so the block started 5 hours late. It was first mistaken for a listed issue | The import applies the correction. A span keeps its imported date, so a sample undoes the correction of a slow clock | `TestBackupFromAFastClockKeepsTheStartOfItsBlock` |
| `contactRollbacks/9100255` | A text was `failed`, and shown | A late acceptance failed it by its lost round, and its retransmission was recent enough to be shown | The retransmission counts | `TestLostTextBeforeADeclinedRequestIsNotBothFailedAndShown` |
| `contactRestores/9100246` | A contact's `delivered` text was never read | A restored profile added the contact again, and deleted that unsent request, which erased the keys of the chat that the lost profile had requested. The first diagnosis blamed an unread log, but the log had been read | A chat that another copy has logged keeps its keys | `TestRestoredFilesThatDeleteAnUnsentRequestReadTheAnswerToTheLostOne` |
| `modificationsRestores/9110042` | A post had a timer only for its author | Files that were copied during the post wrote its last fragment again, after the timer's change, and dated the post by that | Open | `TestPostThatRestoredFilesCompleteAgainKeepsItsTimer` |
| `groupToolsMembers/9100417` | The roster listed a member whose state was `returned` | An admin cancelled an automatic admission, which refused the request and left it listed. The admin then accepted it | The refusal ends the request for that admin. Whether another admin of the link can still accept it was not tested | `TestCancelledAdmissionEndsItsRequest` |
| `contactRestores/9110080` | A `delivered` text was not shown | [It did not decrypt, its author had blocked the recipient, and the deleted chat shows no gap](deleted-chats-after-a-restore.md#an-undecryptable-text-without-a-gap) | Open | `TestUndecryptableTextOfADeletedChatIsMarkedImmediately` |
| `modificationsRestores/9100418` | An absent member showed a deleted post | The admin restored a backup, read its own deletion again, and the servers then lost that. A restored profile retained no envelope of any post that it had only read | It [retains them](#own-posts-that-a-restored-profile-reads) | `TestRestoredProfileRetransmitsItsOwnLostDeletion` |
| `modificationsRestores/9100347` | A member showed a post that an admin had deleted | That of 9100418. It was first blamed on the oracle, but the admin's restored files had read the deletion again, and showed it as `delivered` | The same | The same test |
| `clockRestores/9100388` | A post preceded its author's earlier one | Restored files wrote it under a clock that was 5 hours slow. That resembles a listed issue, and was not traced | Open | |
| `contactRestores/9100388` | A shown text left its recipient's history | [A restored profile emitted an event for a declined text](deleted-chats-after-a-restore.md#an-event-for-a-declined-text) | It has no event | `TestRestoreEmitsNoEventForADeclinedText` |
| `briefLosses/9300205`, with live reads | A `delivered` post was not shown to a witness | The witness returned after the window, refused the post on its own branch, and did not read it again when that branch was discarded | A switch of branches reads the fork point's posts again, from the first round of either branch. 100 new seeds each of `briefLosses`, `groupRollbacks` and `groupLosses` then passed | `TestLateWitnessShowsAPostThatOnlyItsDiscardedRemovalForbade` |

Each seed ran every mix, with and without live reads. The runs followed the fixes, so no range has run on the final code.

| Seeds | Code | Failed seeds |
| --- | --- | --- |
| 9100000 to 9100095 | Before these fixes | 3 of 96 |
| 9100096 to 9100305 | Between them | 6 of 210 |
| 9100306 to 9100422, and 9110000 to 9110115 | `f439ddc3` | 6 of 233 |

## Own posts that a restored profile reads

The record that it reads may itself be a retransmission, so its round does not show who may read the post. With that round as the original one, a second loss could give the post to a member who was added in between.
The retained envelope therefore counts from the first round of its channel's version. Only a loss retransmits it, and no late welcome or replayed change does, until this copy has written it once.

A post that the profile reads only as a sealed retransmission is still not retained, because its channel is not that of its version. Losing it takes two losses by the servers, with a restore of the profile between them. That case has no test.

No mix combines a group's changes with restores of both profiles and servers. Of 50 seeds of a temporary one, the same seed failed before and after this change, and is open: an admin accepts a request that the servers and the requester's restored files have both lost.
The roster then lists a member whose state is `left` (`TestRestoredFilesJoinThroughARequestOfTheLostProfileAfterARollback`).
