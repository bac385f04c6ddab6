# A late admin shortened a new member's time to report other authors' posts

**Found by** a model that wrote none of the code, by reading.

**Symptom.** An admin added a member and sent the roster 20 days later. The member then saw another author's post with 10 days left to report it.

**Cause.** The time runs from the round that stored the post. Only the admin's own posts were written again.

**Fix.** A member whose welcome is over a day late asks the authors for renewals. Each writes its texts again, sealed for the members of their versions, and the member takes the copy's round, tag and evidence.
Members who are welcomed within a day share one copy. Sealing it for each, as for a skipped post, would multiply the writes by their number.
A tester found that one-shot commands exited before they had written the request or the copies. They now wait for those as for a contact's repairs: `TestRenewalIsWrittenOnceRepairsAreFlushed`.
The tester also found that a report that was `expired` before the renewal was read could not be repeated. Reporting again now sends the renewal: `TestExpiredReportIsRepeatedWithItsRenewal`.

**What cannot be fixed.** Only its author can frank a text. If that author stays offline, has left, may not post, has deleted the text or has an earlier or modified client, the post can only be shown with the shorter time or be lost. It is shown, with its last day.
`TestLateAdminLeavesTheWholeTimeToReportAnAbsentAuthor` is expected to fail.

**Cost.** One more write of each text from over a day before the welcome, which shows that its author was online. The new member has another tag than the author. `MissedPosts` has a new field.

**Test.** `client.TestLateAdminLeavesANewMemberTheWholeReportingTime`, `TestLateMembersShareOneRenewal` and `TestLostRenewalIsWrittenAgain`, which fail without the fix.

**Later.** Retained keys do not help. A report's window runs from the round in its trailer, which only a new write by the author can replace, and a reader's claim of when it joined would let any reporter extend any window.
