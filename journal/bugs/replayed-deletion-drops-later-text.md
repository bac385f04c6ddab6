# A replayed deletion of a chat dropped a later text

**Found by** `TestModel`, with the new seed 9048 of `memberRestores`.

**Symptom.** A member deleted a chat, added the contact again, and then put back older profile files. A text that arrived in the first round was `delivered`, and never shown.

**Cause.** The files read the text before the log, and could not decrypt it, so they recorded it for a resend request. The replay then applied the deletion. That spared a chat with a later *text*, but erased a later *undecryptable envelope*, and the cursor had already passed it.

**Fix.** Such an envelope counts as a later text, so the deletion erases only what it covers.

**Test.** `client.TestReplayedChatDeletionKeepsALaterUndecryptableText`. The seed itself passed again after an unrelated change of timing, and a search over the delays of its schedule still failed in 66 of 1,152 cases.
