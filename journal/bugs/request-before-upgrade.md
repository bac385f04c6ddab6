# A group request from before the upgrade, accepted after it, separated the member from the group

A model that wrote none of the code found this on real processes, testing the operator's tools.

**Cause.** A group was guarded once its roster had upgraded, whatever requests waited. The first release discards a guard.

**Fix.** A group stays unguarded while such a request is unread, unanswered or approved. A guarded group refuses to accept one.

**Cost.** Members who are already separated are not repaired.

**Since then.** The entry refuses the first release, so every requester reads its welcome with a client that keeps the guard. An admin now guards each stored group, and accepts such a request.

**Test.** `TestRequesterOnRelease1ExchangesPostsAfterItsUpgrade` in `client`.
