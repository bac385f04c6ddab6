# A reporter can be identified in three ways (open)

**Found by** models that wrote none of the code, reviewing [the cryptography](../review-cryptography.md) and [forgery](../review-forgery.md). Each is now reproduced in a simulation. None has a fix within this design.

**The entry and moderation halve the candidates.** Moderation withholds the verdict and knows the round of each resend, and the entry chooses who submits in that round. A limit on resends would not help. The entry can as well admit half of the members while the first attempt is being written, and an honest outage would then lose a report. Delaying or padding resends changes only the time that the attack takes. Closing it needs rounds that complete only with a verifiable minimum of members, or reports that other members relay.

**Moderation refuses a credential.** The member's reports then have no token, and if all others are refused, only that member's have one. A client cannot check what others were given. Filing under a lower category without a credential hides the first case only, and buries a threat. Dropping tokens lets a flood bury every threat. Closing it needs credentials that several operators issue jointly. The ranks link two reports on a quiet day for the same reason that they order the queue: moderation must see them.

**A sender reports their own message twice.** The first repeat review of a dismissed case is immediate and the next waits 48 hours, so the sender counts the earlier reviews. Making the first n immediate only takes n + 1 reports. Delaying all of them shows a recipient's report at the first try. Delaying none lets replays reopen a case without limit, and its position at the end of the queue still shows in the time. Closing it needs every resolution to be released at a fixed time after its report, which is days for every reporter, or reports that a sender cannot build.

**Tests.** `client.TestRefusedSubmissionsDoNotIdentifyAReporter`, `client.TestRefusedCredentialDoesNotMarkAReporter` and `state.TestSenderCannotTellThatARecipientHasReported`, which are expected to fail.
