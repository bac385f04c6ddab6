# A check of nicknames hid the expiry of unread texts

**Found by** a model that wrote none of the code, testing a fix on a real cluster.

**Symptom.** A member ran `hush chat pin NAME` on day 10, and next read on day 33. A text of day 0 had expired without a notice, and a withdrawn timer was still promised.

**Cause.** [That check](copied-files-block-wrong-member.md) applied the indexes and read no record. The client detects an absence by a gap in its indexes.

**Fix.** The client keeps the first round of such runs, and counts the absence from it. They apply no broadcast index.

**Cost.** None.

**Test.** `client.TestPausedRunKeepsTheNoticeOfExpiredTexts`.
