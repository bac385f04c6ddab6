# The page started the timers of unseen texts when the visible ones expired

**Found by** a model that wrote none of the code, testing the member's page in Chromium.

**Symptom.** A chat had 180 unread disappearing texts. When the 15 visible ones expired, the page jumped to text 78, and marked the 63 before it as read.

**Cause.** The visible messages anchor both the loaded window and the scroll position. Without them, the page loaded the newest window at the old offset.

**Fix.** The first unread message then anchors the window, and the page scrolls to the first unread disappearing one.

**Cost.** None.

**Test.** `browsertest.TestDeletionOfAllVisibleMessagesSkipsNoUnreadMessage`, which fails without the fix.

A tester found that the first fix skipped unread permanent texts. The page now shows the first unread text of either kind (`TestDeletionOfAllVisibleMessagesSkipsNoPermanentMessage`).
