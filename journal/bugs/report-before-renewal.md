# A report that preceded the reading of a renewal stayed `expired`

**Found by** a model that wrote none of the code, testing [the renewal of posts](late-admin.md).

**Symptom.** A member with a late welcome reported a post whose renewal was stored but unread. The verdict was `expired`, and no case opened unless the member reported it again.

**Cause.** A report holds the evidence of the time at which it is made, and nothing compared it with later evidence.

**Fix.** The client repeats the report with the renewal once it has both that and the verdict, in either order.

**Cost.** A second report, which the list shows beside the expired one.

**Test.** `client.TestRenewalRepeatsAnExpiredReport`, which fails without the fix.
