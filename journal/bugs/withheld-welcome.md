# An admin could shorten the reporting window of its posts by withholding a welcome

A model that wrote none of the code found this by reading.

**Cause.** Only the snapshot's round counted as its author's delay.

**Fix.** The welcome's round counts too. An honest admin whose welcome is over a day late writes those posts again.

**Cost.** The new member's history then marks a gap, although the copies fill it. An admin with an earlier release writes no copies.

**Test.** `TestLateWelcomeCannotShortenTheWindowOfItsAuthorsPosts` in `client`, which fails without the fix.
