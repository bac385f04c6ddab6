# Withheld replies revealed a recipient's bucket

**Found by** a model that wrote none of the code, modelling index sizes.

**Symptom.** By the padding model, an entry that withholds one write's replies learns its bucket in 200 to 480 rounds.

**Cause.** The client repeated the write without limit, and each copy added a hint to the recipient's index. A test saw 119 writes of one text in 500 rounds.

**Fix.** After four unanswered writes the client sends queries, which have no hint. It writes again only when the mailbox answers that the record is absent, which proves that no earlier write had a hint. The count is in memory, and a rewrite after a loss is exempt, because its purpose may be the hint. A long message or a steady conversation still reveals the bucket to an isolating entry.

**Cost.** After an outage or an overload that spans four attempts, a fragment takes one more round trip: about 1 s, or one slot of 40 s in the background.

**Test.** `client.TestWithheldRepliesCauseFewWrites`, `client.TestTextIsWrittenAfterManyAbortedAttempts`.
