# A renewal takes the day's first priority token (open)

**Found by** a model that wrote none of the code, reading the client. It was reproduced in the simulation.

**Symptom.** A member has an unresolved threat report from an earlier day, which the client renews. A new threat of that day then has the second token, so under a flood it is not 11th, but behind every first token.

**Cause.** One token a day holds the first rank, and two reports need it. A running client renews only in the last 6 hours of a day, and a returning one at once.

**Why it stays.** Three changes were worked through, and none was built:

| Change | Result under a flood by 10 members |
| --- | --- |
| Renew with the second token | The renewed report is behind every first token of every day, so it is not at most 21st |
| Renew only in the last 6 hours | A member who is online only earlier never renews, and a threat in those hours still has the second token |
| A separate token for renewals | Flooders have it too. Yesterday's report is then 31st until it is renewed, for every member, and the token's wire format and the queue's keys change |

Tokens are anonymous, so whatever lets an honest member hold two leading places gives each flooder two. Both bounds need another design, such as a queue that serves the oldest first token in turn with the newest.

**Test.** `client.TestFirstThreatAfterARenewalHasTheFirstToken`, which is expected to fail.
