# A restore makes an active chat pending until its contact is online

**Found by** a model that wrote none of the code, testing restores. The simulation repeats it.

**Symptom.** A contact asked for a chat through a group after the backup. The restored profile shows the chat as `pending` until that contact is online. Its texts arrive.

**Cause.** A client answers a contact's offer with a request, and logs no answer. The restored profile reads the offer, and answers again.

**Fix and cost.** The restored profile still answers, and an active chat stays active. A logged answer was rejected: it could precede its request, and the offer would stay unanswered if the profile were lost between the two.

**Test.** `client.TestReplayedOfferLeavesAnActiveContactActive`.
