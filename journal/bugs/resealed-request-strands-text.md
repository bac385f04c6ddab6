# A text after a resealed request waited for its author

**Found by** a model that wrote none of the code, testing a fix on a real cluster.

**Symptom.** The owner of a single-use link accepted, and saw the requester's first text only once the requester was online again.

**Cause.** [The request](copied-files-display-name.md) moved to a new session. The text stayed in the first, whose prekey the owner had erased.

**Fix.** A contact's only session is kept.

**Cost.** None.

**Test.** `client.TestTextAfterAResealedRequestNeedsNoResend`.
