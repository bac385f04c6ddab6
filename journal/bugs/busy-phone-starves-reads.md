# A busy phone leaves posts unread, and a photo at 0 bytes

**Found by** a model, as an independent tester, with a real client on `low`. At the busiest phones of the full-size alert, posts waited for 203 s.

| Symptom | Cause | With the fix | Test |
| --- | --- | --- | --- |
| With 1.25 direct texts a second, 3 of 48 posts were shown after 72 s | Above 32 pending records a group's flow was deferred, and got none of the turns that prevent starvation | 33 and 34 of 48, in two runs | `client.TestDirectTextsDoNotStarveACongestedGroup` |
| With 0.9 posts and 0.5 texts in, and 0.4 out, each second, the oldest post waited 135 s | The page went to a single direct text whenever an own text waited. Above 6 missing posts, a group was read newest first | 8 and 6 s | `client.TestPhoneThatSendsKeepsUpWithItsGroup` |
| With one direct text a second, a photo had 0 bytes after 120 s | A download was a deferred flow, and one waiting text took the page | 57 and 59% | `client.TestDirectTextsDoNotStarveADownload` |

**Fix.** [Values that grow with the wait](../phone-slot-values.md) replaced the strict priorities on `low`. On the other schedules, deferred flows get a slot after 15 full rounds.
`client.TestWaitIsBoundedAtAnyLoadThatTheSlotsCarry` checks random loads, and `schedule.TestDeferredFlowsTakeTurnsInFullRounds` the other schedules.

**Cost.** A busy phone's direct texts and own texts now wait longer, because posts and downloads get their share. The slots, and so the traffic, are unchanged.

**The fix caused two regressions,** which are fixed too.

| Regression | Found by | Fix | Test |
| --- | --- | --- | --- |
| One photo took a third of the pages of a long backlog | The comparison of the two versions | A download has 0.3 of its value beside a backlog | `client.TestDownloadTakesFewPagesFromABacklog` |
| After an absence of 20 s, a new post waited for its group's backlog, for 24 to 38 s | A model, as an independent tester | Records from before the client came online are a backlog, also without a digest | `client.TestNewPostOvertakesTheBacklogOfAShortAbsence` |
