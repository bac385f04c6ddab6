# A twice interrupted text had another tag for its author

**Found by** a new seed of [the model checker](../model-checker.md), `faults/6100374`.

**Symptom.** The author of a long text went offline twice for over a day while sending it. The recipient showed it once, and could report it. The author showed a later time, and another tag.

**Cause.** The author writes again each fragment that is over a day older than the newest, and began with the head. The recipient completed the text with that second head and the first copies of the rest. A second interruption made it stale, so the author wrote a third.

**Fix.** A head that cannot be a text's first record is its last: it waits until the other fragments are stored and at most a day old. Its storage then completes the text for both members at once. With a timely head, another fragment may be two days old, which is the most that this order allows.

An earlier argument that no fix exists assumed that the head is always written first.

**Cost.** One more round trip for a long text whose head is written again, or was absent after a change of mailbox.

**Tests.** `client.TestTwiceInterruptedTextHasOneTag` and `client/outbox_stale_test.go`.
