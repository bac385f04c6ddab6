# A member who was away lacked posts after brief losses

An independent recorder and checker found these on real processes, with losses of under 30 s.

| Symptom | Cause | Fix | Test |
| --- | --- | --- | --- |
| A member showed 7 of 121 posts after a snapshot | Only a change retired a version. A snapshot closed its channels at once, with their backlog | A snapshot retires the version too. Without the round of the first missed change, both versions must allow each post | `TestResynchronizationKeepsUnreadPostsAndVotes` |
| A member stayed on a stale version, without a notice | Only the newest four brief losses retained channels, so four aborts hid the copy of a lost change | A brief loss also counts if it follows the tip's change, or has held a known one. That adds only the tip's fork channel for aborts | `TestAbsentMemberReadsAChangeThatWasLostBeforeManyAborts` |
| A reader skipped the first records after a restore (found by `TestModel`) | A page of a lost round was handled after the index that showed the loss, so nothing rewound its cursor | Results of rounds in a known gap are dropped | `TestPageOfALostRoundThatFollowsTheLaterIndexSkipsNoRecord` |

The last order occurred only in the simulation. A random search of 500 schedules with an absent member and accepted losses found none of the three: the model's losses last over 30 s.

## The sender's side

| Symptom | Cause | Fix | Test |
| --- | --- | --- | --- |
| A text was `failed`, and its recipient showed it | Restored servers reported its lost round as aborted, and the client took that as proof | An abort is proof only if the client has been online since before that round | `TestAbortThatRestoredServersReportDoesNotFailAShownText` |
| A `delivered` message had no file | Only a gap of over 30 s repeated an upload | After a shorter gap, the sender reads a page of each chunk in idle slots, and repeats the upload if one is absent | `TestUploadThatABriefRestoreErasedIsRepeated` |

Repeating the upload after every gap was rejected: the entry could then tell a file from a cover upload by aborting two rounds. A report's copy is checked in the same way, under its own seed (`TestReportsCopyIsRepeatedOnlyIfABriefGapErasedIt`).
Sending it again in place of the next cover upload after every gap was rejected: a member who had uploaded it at once would see `waiting` after an abort, and the exit would see its addresses repeated.
