# A worker's bundle could hold the identity key

**Found by** a model that wrote none of the code, testing [the fix of interrupted bundles](interrupted-bundle.md), which caused it.

**Symptom.** A replica's bundle was refused for an invalid address. A worker's bundle in the same directory then succeeded, and held the key.

**Cause.** The configuration was validated after the key had been written, and an incomplete directory was reused.

**Fix.** It is validated first. A worker's bundle is refused in a directory that holds an identity key.

**Cost.** None.

**Test.** `provision.TestWorkerBundleGetsNoIdentityKeyFromAnEarlierCall`.
