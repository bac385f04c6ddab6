# The page started the timers of late texts above the screen

**Found by** a model that wrote none of the code, testing a restore of the servers in a browser.

**Symptom.** With the chat open, copies arrived newest first. The older ones were never on the screen, but became read, and disappeared.

**Cause.** The page marks everything up to the last visible message.

**Fix.** It marks nothing while an unread disappearing text is above the screen and precedes a text that is read.

**Cost.** The later texts stay unread until the member scrolls up to it. A late text without a timer is still marked.

**Test.** `browsertest.TestLateTextAboveTheScreenStaysUnread`.
