# A text for a revoked link raises a warning without any loss of data (open)

**Found by** a new seed of [the model checker](model-checker.md), `members/7003030`, and shown only in the simulation.

**Symptom.** Two members add each other. One asks again and writes, the other revokes its links while offline, and the first deletes the chat. The second gets the notice `undecryptable`, where a gap alone is expected.

**Cause and fix.** Not diagnosed, and not tried, for lack of time.

**Cost.** None.

**Test.** `client.TestTextForARevokedLinkRaisesNoWarningOfARestore` is an expected failure.
