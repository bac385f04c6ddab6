# Members could not be suspended by ID after a loss of moderation's state

**Found by** two models that wrote none of the code, testing reports and the operator's procedures.

**Symptom.** `suspend --member` said that no member has the fingerprint, while that member sent and read.

**Cause.** A standing needed the member's key, which was lost. The certificate stayed valid.

**Fix.** A standing can hold a fingerprint instead, which the entry matches. Moderation accepts an unknown fingerprint once the entry's list shows a lost join, or a
key backup was imported. A restore of every server leaves no such evidence, so it takes `--force`. Accepting every fingerprint always would hide typing errors on a healthy network.

**Cost.** After a loss, a mistyped fingerprint is accepted, with a note. An entry of an earlier release ignores such a standing.

**Tests.** `moderation.TestMemberCanBeSuspendedByFingerprintAfterALoss`, `state.TestLostMemberCanBeSuspendedByFingerprint`, `state.TestUnknownMemberIsSuspendedOnlyOnRequest`.
