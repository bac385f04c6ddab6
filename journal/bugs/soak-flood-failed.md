# The retention soak's flood failed in the generator

**Found by** the checker, in the soak's first run. A model that read the changed tests found that the flood had then been removed.

**Symptom.** After 20 minutes, 21,714 reports had no verdict, and 120 were `expired`.

**Cause.** None was in the servers.

- A flooding member boosted from the background schedule. When its slot budget was spent, it had one slot in 40 s.
- The soak's build shortened every day but that of the slot budget, which therefore never refilled.
- The flood took its messages from a queue of 4,096, which at this rate outlasted the reporting window. `expired` was the right verdict.

**Fix.** The member enters the foreground when its budget is spent, the build shortens that day too, and the flood drops messages after a quarter of their lifetime.
In [the next run](../thirty-days.md#with-the-flood-restored) every report had a verdict, and no genuine one expired.

One altered report in 4,942 was `expired` there. The history lacks its bytes. By reading, a flipped bit of its round can name an epoch whose keys are erased, and moderation cannot tell that from a genuine old report. It opens no case.
The flood now makes no such alteration, so that the checker needs no excuse.

**Cost.** None in the product.

**Tests.** `load.TestFloodReportsNoMessageNearItsExpiry` and `load.TestAlteredReportNamesNoExpiredRound`. The spent budget has no test, and the soak's budget now refills.
