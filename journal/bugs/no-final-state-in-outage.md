# An outage or a full shard leaves a message `retrying` (open, by design)

**Found by** a comparison of the guarantees with the goal that a saved message is stored within three rounds, or fails.

**Symptom.** While rounds abort, or its mailbox shard is full, a message is neither `delivered` nor `failed`.

**Cause.** `failed` promises that the recipient never sees the message. A client that has a receipt and then reaches no server cannot tell whether that round committed, so neither final state would be true in both cases.
After a known abort it could fail the message, but that would lose every text of a short outage, so it retries.

**Fix.** None was tried. The sender sees `retrying`, and the message is stored once the fault ends.

**Test.** `client.TestMessageHasAFinalStateThreeRoundsAfterItsReceipt` is expected to fail.
