# A reply started the timers of unseen messages

**Found by** a model that wrote none of the code, testing the pages.

**Symptom.** A reply to the second of 50 unread disappearing messages started all 50 timers.

**Cause.** A send scrolled to the newest message, which marks every earlier one as read.

**Fix.** The page stays where it is while unread disappearing messages may follow, and says where the sent message is.

**Cost.** None.

**Test.** `browsertest.TestReplyStartsNoTimerOfAnUnseenMessage`.
