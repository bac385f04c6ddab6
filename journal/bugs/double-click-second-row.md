# A double-click acted on two rows

**Found by** a model that wrote none of the code, testing the pages.

**Symptom.** A double-click on Accept admitted two requesters. Decline and Try again behaved alike.

**Cause.** The first click removed its row, and the next row's button moved under the pointer before the second.

**Fix.** `shared/click_guard.js` serves both pages. It drops the repeat of a multiple click if another control gets it. It also drops a click in an area that another control of the same list left in the last 400 ms.

**Cost.** Each render measures the controls of its lists twice. A deliberate click within 400 ms of a row's move must be repeated.

**Test.** `browsertest.TestDoubleClickAcceptsOneRequest`.
