# Credentials stopped working once moderation's replicas had moved

**Found by** a model that wrote none of the code, testing the operator's procedures.

**Symptom.** After the third of three replacements, a moderator got "moderation cannot be reached".

**Cause.** A credential holds the addresses of its time, and its client learned no others.

**Fix.** Every authenticated response lists the current addresses. The client adds them, and the commands keep them in the user's cache directory, which also serves a credential from the environment.

**Cost.** That file shows that the computer has moderated the network. A moderator who misses every replacement knows no replica to ask, and still needs a new credential or a stable DNS name.

**Test.** `moderation.TestCredentialFollowsMovedReplicas`.
