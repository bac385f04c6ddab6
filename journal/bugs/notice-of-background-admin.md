# A short outage separated a background admin's change from its notice

**Found by** the model that fixed [the second outage](notice-in-second-outage.md), by reading. It is shown only in the simulation.

**Symptom.** The servers lost a background admin's notice in an outage of 31 s, which its connection survived. The admin then wrote the change. A post after that restriction was `delivered`, although the group refused it.

**Cause.** A background member's indexes are up to 32 s old, so it cannot tell an outage of under 70 s from its normal delay. The poster took the lack of a notice for the lack of a change.

**Fix.** After an interruption of 30 s or more, a text is `delivered` only once its author has read the channel of changes up to it, or through the following 72 s.
Making every reader wait for that channel passed the test too, but was dropped: a background member postpones that probe for hours, and so would postpone checks and repetitions after each outage.

**Cost.** After such an interruption, a background member's first `delivered` can take one more slot.

**Test.** The variant `background` of `client.TestChangeFollowsARepetitionOfItsLostNotice`, which fails without the fix.
