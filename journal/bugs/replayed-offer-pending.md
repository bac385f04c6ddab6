# A restore makes an active chat pending until its contact is online (open)

**Found by** a model that wrote none of the code, testing restores. The simulation repeats it.

**Symptom.** A contact asked for a chat through a group after the backup. The restored profile shows the chat as `pending` until that contact is online. Its texts arrive.

**Cause.** A client answers a contact's offer with a request, and logs no answer. The restored profile reads the offer, and answers again.

**Fix and cost.** None was tried. A logged answer could precede its request, and the offer would stay unanswered if the profile were lost between the two.

**Test.** `client.TestReplayedOfferLeavesAnActiveContactActive` is expected to fail.
