# A moderator with an accented name could not be revoked

**Found by** a model that wrote none of the code, testing reports.

**Symptom.** The command could revoke another.

**Cause.** Revocation removed accents, and storage did not.

**Fix.** Both normalize alike, and a revocation resolves to a stored name.

**Cost.** None.

**Test.** `moderation.TestRevocationRemovesExactlyTheNamedModerator`.
