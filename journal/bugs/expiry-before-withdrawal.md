# A sender's text disappeared after the contact had withdrawn from the timer

**Found by** a model that wrote none of the code, testing clients on a real cluster.

**Symptom.** A one-shot `hush send` ended with the contact's withdrawal unread behind 40 texts. The sender's copy disappeared, and the recipient's stayed.

**Cause.** The timer starts at delivery, and only reading the withdrawal cancels it.

**Fix.** A member's own text does not expire while an earlier record of the contact is known and unread. A one-shot command that has delivered a disappearing text reads for up to 10 s.

**Cost.** After an interrupted catch-up, the text stays past its timer until the profile is online again. A withdrawal that was not yet stored cannot be known.

**Test.** `client.TestOwnTextExpiresOnlyAfterEarlierRecordsAreRead`.
