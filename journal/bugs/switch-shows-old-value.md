# The announcements switch briefly showed its old value

**Found by** a model that wrote none of the code, running the browser tests under load.

**Symptom.** `TestAnnouncementSwitchFollowsQuickClicks` failed once, at a load average of about 200.

**Cause.** By reading: the page loaded the overview and then the pending changes, so a change that finished in between was in neither.

**Fix.** The pending changes are loaded first.

**Cost.** One more sequential call for each refresh while the details are open.

**Test.** That test, which meets the race only rarely. The fix was not shown to end it.
