# `operator sync` kept a received topology that the network had ignored

**Found by** a model that wrote none of the code, following up a restore from an outdated `public/`.

**Symptom.** An operator signed a version number that the network already had. The operator who received that file got no error, and kept it in `public/`.

**Cause.** For another operator's topology, `sync` compared only version numbers.

**Fix.** `sync` and `publish` replace such a file with the network's, and fail.

**Cost.** None. A received file of a lower version is replaced without an error, because that is also how an outdated `public/` is updated. [Its signer's `sync`](sync-discards-signed-edit.md) fails.

**Test.** `provision.TestReceivedTopologyWithAUsedVersionIsReported`.
