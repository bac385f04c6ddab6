# A second loss erased the only hint of a delivered text

**Found by** a model that wrote none of the code, testing faults on a real cluster.

**Symptom.** After two rollbacks of mailbox control, a text was `delivered` and never shown. The second notice also replaced the first one's time with a later one.

**Cause.** The write after the first loss was a duplicate, which the mailbox acknowledges with the original round. Its hint was in the new round. The second loss covered only that round, so the sender did not write again.

**Fix.** A sent envelope also keeps the round of its newest write. A notice of a loss keeps the earlier time until it is dismissed.

**Cost.** One round number for each retained envelope.

**Test.** `client.TestTextOutlastsTheLossOfItsSecondHint`.
