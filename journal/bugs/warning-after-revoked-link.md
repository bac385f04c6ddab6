# A text for a revoked link raises a warning without any loss of data

**Found by** a new seed of [the model checker](../model-checker.md), `members/7003030`, and shown only in the simulation.

**Symptom.** Two members add each other. One asks again and writes, the other revokes its links while offline, and the first deletes the chat. The second gets the notice `undecryptable`, where a gap alone is expected.

**Cause.** The text is in the second request's session, whose prekey the revocation erased. The first request had made the conversation active one round earlier, and the notice is omitted only for a text from before that. The notice is true: the text cannot be decrypted, and its author has deleted it.

**Fix.** An active chat shows only the gap if the envelope starts a session and the profile was never restored. Only a revocation can then have erased its prekey.

**Cost.** One optional field in the profile.

**Test.** `client.TestTextForARevokedLinkRaisesNoWarningOfARestore`.
