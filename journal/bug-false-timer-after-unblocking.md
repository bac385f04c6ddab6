# A member can see a false timer for 30 s after an unblocking

**Found by** `client.TestModel`. A model that wrote none of the code, reviewing the oracle, judged it a wrong answer.

**Symptom.** A member sees an agreed timer that the contact does not apply.

**Cause.** After the loss or eviction of a session, a timer's change may not decrypt, and a block may discard the request for it. The member asks again within 30 s.

**Fix and cost.** Open. No fix was tried.

**Test.** `client.TestTimersAgreeRightAfterAnUnblocking` is an expected failure. It runs a seed without the oracle's wait.
