# Credentials stopped working once moderation's replicas had moved

**Found by** a model that wrote none of the code, testing the operator's procedures.

**Symptom.** After the third of three replacements, a moderator got "moderation cannot be reached".

**Cause.** A credential holds the addresses of its time, and its client learned no others.

**Fix.** Every authenticated response lists the current addresses. The client adds them, and the commands keep them in the user's cache directory, which also serves a credential from the environment.

**Cost.** That file shows that the computer has moderated the network.

**Open.** A moderator who misses every replacement needs a new credential or a stable DNS name. No fix is possible for an issued credential: it holds a key, a token and moderation's addresses, and no server listens at any of them.
A new format could name the entry, which would then have to serve moderation's topology to non-members. That was not built: it would show moderators' IP addresses to the entry, and fail again once the entry has moved.

**Test.** `moderation.TestCredentialFollowsMovedReplicas`. `TestCredentialWorksAfterEveryReplicaMovedAtOnce` is expected to fail.
