# A renewal takes the day's first priority token (partly open)

**Found by** a model that wrote none of the code, reading the client. It was reproduced in the simulation.

**Symptom.** A member has an unresolved threat report from an earlier day, which the client renews. A new threat of that day then has the second token, so under a flood it is not 11th, but behind every first token.

**Cause.** One token a day holds the first rank, and two reports need it. A running client renews only in the last 6 hours of a day, and a returning one did so at once.

**Fix for a returning client.** In a day's first 18 hours, a renewal uses the previous day's first token, which no new report can need. Moderation accepts a token for that much longer. The queue orders it by its own day, so it passes no first token of today.

**Cost.** That renewal lasts a day less, and waits if the previous day's token is spent or the member has already made one today. A flood that starts today also has yesterday's tokens, so a member's second threat can be 32nd, as on a flood's second day.

**Why the last 6 hours stay.** Four changes were worked through:

| Change | Result under a flood by 10 members |
| --- | --- |
| Renew with the second token | The renewed report is behind every first token of every day, so it is not at most 21st |
| Renew only in the last 6 hours | A member who is online only earlier never renews, and a threat in those hours still has the second token |
| Always use the previous day's token | A running client's report is 31st from the start of each day until its next probe |
| A separate token for renewals | Flooders have it too. Yesterday's report is then 31st until it is renewed, for every member, and the token's wire format and the queue's keys change |

The third was then tried, with a renewal delay of 24 hours. `TestUnresolvedReportRenewsItsToken` failed, because every renewal came after the day's end, and the change was undone.

The first was tried too. The renewal then had the priority of a second token, so that test failed again, and the change was undone.

No schedule meets both bounds. To be 21st at the start of tomorrow, the old report must hold today's first token before today ends. To be 11th, a threat in today's last minute needs that token too, and the client cannot foresee it. Moving a spent token to the new report would show moderation that both have one reporter.

Tokens are anonymous, so whatever lets an honest member hold two leading places gives each flooder two. Both bounds need another design, such as a queue that serves the oldest first token in turn with the newest.

**Test.** `client.TestFirstThreatAfterARenewalHasTheFirstToken`. `TestFirstThreatAfterALateRenewalHasTheFirstToken` is expected to fail.
