# A crowd of requests was read as a flood

**Found by** a model, as an independent tester.

**Symptom.** 300 members used one link at once. After 200 s, as few as 132 were admitted.

**Cause.** Above 128 unread records, the owner gave the backlog one turn in 8 rounds, and spent the other reads on reminders.

**Fix.** The owner reads in order while each 32 records hold 8 accepted requests. In the simulation, 200 requests then take 35 rounds instead of 136.

**Cost.** The search for a request in a flood starts later, by the flooders' quotas and 32 records. Requesters in a crowd still write their reminders.

**Test.** `TestCrowdOfRequestsIsReadAtTheFullRate`.
