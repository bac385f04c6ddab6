# A stale address cache made a new credential unusable

**Found by** a model that wrote none of the code, testing the fixes of the servers.

**Symptom.** After all five replicas had moved, a new credential timed out on every command.

**Cause.** The [cached addresses](credential-addresses.md) all came first, and each silent one doubled the timeout.

**Fix.** Cached and issued addresses alternate.

**Cost.** If a current replica is down, an outdated address may be tried before the next one.

**Test.** `modclient.TestStaleCacheDelaysANewCredentialByOneAttempt`.
