# Review of pairs, subgroups and new posts

A language model that wrote none of the code made this review. It is not an audit. Each fix has a test that fails without it.

## Examined

| Change | Result |
| --- | --- |
| A text and a name in one tag | No fault. Each digest binds its index and content, so a reporter cannot move or alter either. A pair's tag input is no valid content. A client shows only a part whose report it has encoded. Reports of version 1 keep their case IDs |
| Subgroups | No fault. A subgroup never gains a member, and the change that removes one of its members or its creator replaces it. A new test has two admins at once, a restored admin and an offline member |
| New posts ahead of a backlog | Three faults, below. None duplicated a post or showed a removed member's |
| Postponed probes, the snapshot before the announcement, send timers, lazy status, the client's lock | Read, with no fault found. The timers were not measured again |

## Fixed

| Fault | Found by | Test |
| --- | --- | --- |
| After a second absence during a catch-up, new posts preceded that absence's posts | Reading | `TestSecondAbsenceDuringACatchUpKeepsTheOrderOfPosts` |
| A new post kept a name that the backlog replaced. A name that it carried relabelled the backlog, and hid its renames. Both are now provisional until the cursor reads the post | Reading | `TestPostsAroundARenameInTheBacklogKeepTheirSenderNames` |
| **An admin who lagged by under 72 s welcomed a member to an older version.** The member discarded the missing change as a duplicate, and kept a key that a removed member has | `groupRestores/800019` | `TestLaggingAdminDoesNotWelcomeAMemberToAnOlderVersion` |
| A lagging reader erased the channel of a post's last fragment before it read the first, and showed a post that had failed | `groupFloods/900099` | `TestPostIsJudgedByItsNewestChannelAfterThatIsFullyRead` |
| Old files showed a sent request as unsent, or lacked it. Deleting the chat then erased a channel that the contact went on to use | `contactRestores/700022`, `memberRestores/970098` | The two `TestDeletingA…` in `contact_restore_test.go` |
| A pending contact from the profile log had no first round, so the other member never probed for its texts | `contactRestores/700070` | `TestTextToARecoveredPendingContactIsShownAfterItsOwnRequest` |
| A request for the contact's state was lost if it did not decrypt, so only one side saw an agreed timer | `contactRestores/950038` | `TestUnreadableRequestForTheContactsStateIsRepeated` |
| A deleted text warned of a restore if both members had sent a request | `contacts/700062` | `TestDeletedTextThroughARevokedLinkIsAGapWithoutANotice` |

## The model and the tests

The model ran about 19,800 new schedules, between the fixes. About 3,800 of them used a build in which four members have subgroups and announce their names only with a post.
Every run of all mixes found something, so more seeds probably will too.

- The changes under review did not relax the oracle. [Its last exemption](lost-state.md#a-second-review-of-the-oracle) still requires a gap, but covered any author who had asked to join.
  It now needs a departure or a removal. 1,200 schedules of `groupRollbacks` passed without it.
- `FuzzSnapshotAndChange` had come to compare two encodings, which cannot detect an omitted field. It compares every field again.
- `TestDataSaverReadsQuietGroupsInTurn` failed 13 of 80 runs. The postponed probes are due every six hours, and a post in one of ten groups then took up to 10 minutes. The test now allows one slot for each group from then on.
- `TestCatchUpOnRealServers` has a longer limit under the race detector only, and tests that stop no node use unreplicated networks. No other limit was loosened.

## Left

- `restores/800057` and `contactRestores/950129` fail. A text from old files does not decrypt, and its resend takes over a day, so the recipient gets a gap instead. That is the rule against delayed messages, and the oracle is stricter.
- `contactRestores/700052` fails. A restored profile reads an unblocking from its log, and shows a later text. The oracle expects the old block to apply.
- A queued post keeps the name under which it was written, even after a rename. Its ID is the digest of its envelope, so it cannot be sealed again.
- A paired name's report shows that it came with a post, and has the tag of that post's report.
- A requester pairs its texts before it knows the owner's release, so the first release shows none of them. The alternative would mark their reports as a stranger's.
- An admin can give a subgroup's member a false key, which cuts it off at a later removal by another admin. It could already do that in a removal of its own.
