# The page started the timers of late texts above the screen

**Found by** a model that wrote none of the code, testing a restore of the servers in a browser.

**Symptom.** With the chat open, copies arrived newest first. The older ones were never on the screen, but became read, and disappeared.

**Cause.** The page marks everything up to the last visible message.

**Fix.** The page names its first visible message too, and `MarkVisibleRead` leaves the disappearing texts before it unread. A first fix marked nothing in that case, which kept the visible texts unread.

**Cost.** The read mark in the profile log covers all earlier texts, so it does not advance past an unread one. A restore can then return the later texts as unread, with a notice.

**Tests.** `browsertest.TestLateTextAboveTheScreenStaysUnread`, `client.TestLateDisappearingTextKeepsOnlyItselfUnread`.
