# `contact ask` bypasses the limit of 32 requests

**Found by** a model that wrote none of the code.

**How it showed.** All 40 were stored.

**Cause.** `receiveOffer` took no quota.

**Fix.** It does.

**Cost.** None.

**Test.** `TestOffersCountAgainstTheRequestQuota`.
