# A join retried with another passphrase deleted the admitted key

**Found by** a model that wrote none of the code.

**Symptom.** The reply to a join was lost after a single-use invite had been redeemed. After a retry with another passphrase, the first passphrase was refused too.

**Cause.** `store.Open` replaced an unfinished store that the passphrase did not open.

**Fix.** It archives that store, and brings it back for its own passphrase. A refusal of the invite then names the earlier attempt. Refusing the second passphrase instead would strand a member who has forgotten the first, above all in a browser.

**Cost.** One Argon2id for each archive, until a join or a restore finishes.

**Test.** `store.TestUnfinishedStoreSurvivesOtherPassphrases`.

**Nearby.** `Open` deleted the temporary file of a running change of the passphrase. It now takes that change's lock first: `TestOpenKeepsTheTemporaryFileOfARunningPassphraseChange`.
