# Senders were on no page of the queue

**Found by** a model that wrote none of the code, testing the pages.

**Symptom.** While a moderator stayed on page 2, three new senders pushed three others off page 1, and those appeared on neither.

**Cause.** Page 2 kept the token that page 1 had once returned.

**Fix.** The route holds a page index, and each load follows the tokens from the first page.

**Cost.** Page N of a list takes N calls.

**Test.** `browsertest.TestQueuePagesLeaveNoGap`.
