# A restored profile's new text could not be decrypted

**Found by** a model that wrote none of the code, testing clients on a real cluster.

**Symptom.** The contact had started a session after the backup. A text after the restore was `delivered`, needed a resend, and was lost if its sender deleted it first.

**Cause.** Reading the session's first message again created a session to send in, with other ratchet keys than those in which the lost profile had answered.

**Fix.** A session with a message from before the restore only receives, as one from a request already did.

**Cost.** One more session handshake.

**Test.** `client.TestRestoredProfileSendsInNoReplayedSession`.
