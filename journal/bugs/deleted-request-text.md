# Deleting a former contact's newest text hides the earlier ones

**Found by** a model that wrote none of the code.

**How it showed.** They were in no list.

**Cause.** The request still named the deleted text.

**Fix.** The request is rebuilt from the remaining texts.

**Cost.** None.

**Test.** `TestDeletingARequestsNewestTextKeepsTheEarlierOnes`.
