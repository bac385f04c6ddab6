# A member who had missed actions showed its totals as complete

**Found by** a model, as an independent tester.

**Symptom.** A member left and joined again, or was offline for over 30 days. It showed old totals, an old version and a deleted text, without any note.

**Cause.** Only unread records and a membership that had ended marked a total, and nothing marked a text. The model excused every member who had ever joined or left.

**Fix.** A message has `lacks_actions` if it precedes the end of a time that the member has missed. See [agreement on actions](../action-agreement.md).

**Cost.** The mark stays, also if nobody acted in that time.

**Tests.** `TestRejoinedMemberIsToldWhichPostsMayBeOutdated`, `TestMessageWhoseActionsHaveExpiredIsMarked`, and the mix `modificationsRejoins` of `TestModel`.
