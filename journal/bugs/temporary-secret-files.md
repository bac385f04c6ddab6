# Killed commands left secrets in temporary files

**Found by** a model that wrote none of the code, killing `node bootstrap`.

**Symptom.** `opening-key-seed.*.tmp` stayed in a moderation node's data directory.

**Cause.** An atomic write uses a random temporary name, and nothing deleted such a file. The same held for identity keys, certificates, backups, exported evidence, the agent's key and `profile.key`. Snapshots and spilled logs were already cleaned at each start.

**Fix.** Each write of a secret first deletes that path's temporary files. So do moderation's start, the opening of a profile, and a worker's bundle, which write no such file.

**Cost.** Of two simultaneous writes of one secret file, one can fail, as can a change of the passphrase at the instant when the profile is opened. A backup or export that is killed and never repeated leaves its file beside the output, with mode 0600.

**Test.** `moderation.TestStartErasesTheSeedOfAKilledBootstrap`, `provision.TestBundleKeepsNoTemporaryKeyOfAKilledCall` and `store.TestOpenRemovesATemporaryKeyFile`, which failed before the fix.
