# A restore after a fast clock gave two directories one serial

**Found by** a model that wrote none of the code, testing the core under faults.

**Symptom.** Moderation's clocks were 30 hours ahead, and every server was later restored. Two days on, no round committed for a whole epoch.

**Cause.** A serial is the time of issue, but after one in the future they were consecutive. The restored group reused a lost serial, and members gave the entry the lost directory.

**Fix.** While the newest serial is over a minute ahead, the next follows at a random distance of up to 60,000.

**Cost.** None. A collision keeps a probability of about 1 in 60,000.

**Test.** `moderation.TestSerialAfterAFutureOneIsNotRepeated`.
