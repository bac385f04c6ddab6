# A member can see a false timer for 30 s after an unblocking

**Found by** `client.TestModel`. A model that wrote none of the code, reviewing the oracle, judged it a wrong answer.

**Symptom.** A member sees an agreed timer that the contact does not apply.

**Cause.** After the loss or eviction of a session, a timer's change may not decrypt, and a block may discard the request for it. The member asks again within 30 s.

**Fix.** An open request is repeated at once when its member ends a block, when the contact asks for the state, as it does after a block, and when the contact writes another unreadable envelope after an interval. A repetition does not advance the backoff or its notice. The model's oracle no longer waits.

**Cost.** At most 8 more requests until an answer makes progress.

**Tests.** `client.TestTimersAgreeRightAfterAnUnblocking`, `client.TestUnreadableTimerChangeAppliesSoonAfterAnUnblocking`.
