# A second outage separated a change from its notice

**Found by** the model that fixed [the first outage](change-without-notice.md), by reading. A simulation confirmed it.

**Symptom.** An outage made an admin repeat its notice, and a second outage lost both copies. A post after the restriction was `delivered`, and nobody showed it.

**Cause.** A notice is repeated for its age only once. The admin then wrote its change in the first round after the outage, before an index had shown the loss.

**Fix.** A change is written only within 30 s of a round that an index shows as committed. The next index therefore comes first, and its loss repeats the notice. Repeating the notice for its age without limit would let rare slots postpone a change forever.

**Cost.** After an outage, a change waits for one index. It also waits while the admin's indexes are over 30 s late. A background admin gets indexes every 32 s, so its limit is 70 s, and a shorter outage that its connection survives needed [another fix](notice-of-background-admin.md).

**Test.** The variant `second outage` of `client.TestChangeFollowsARepetitionOfItsLostNotice`, which fails without the fix.
