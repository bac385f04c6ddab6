# A few members could stop a replica's uploads

**Found by** a model that wrote none of the code, reading the permits and running their queue in virtual time.

**Symptom.** With a quota of 48 slots, 9 members left the others no permit in 120 s, at no cost to their budgets.

**Cause.** A connection's request went to the head of the queue after any answer without all replies, without a limit. The refusal of a 1-byte onion counted as such an answer.

**Fix.** Only a submission that was admitted, and that its round then capped or failed, gives priority. Those requests have their own queue, and get at most half of the permitted slots while others wait.

**Cost.** After an outage, repetitions get half of the rate, and a submission that is refused at admission waits for the whole queue. Neither was timed at full size.

**Test.** `lane.TestUnusedPermitsDoNotHoldUpAnUpload`, `lane.TestRepetitionsGetHalfOfThePermittedSlots`, `lane.TestRefusalAtAdmissionGivesNoPermitPriority`.
