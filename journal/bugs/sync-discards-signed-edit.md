# `operator sync` discarded a signed edit without saying so

**Found by** a model that wrote none of the code, testing the operator's tools.

**Symptom.** An operator rebuilt its directory from another's outdated `public/`, and signed new addresses as version 2. The network had version 3. `sync` succeeded, and restored the dead addresses.

**Cause.** Signed versions counted as diverged only if their number was above the network's.

**Fix.** They count as diverged whenever the network has a newer version than their base that is not one of them. The manual says to start from a current `public/`.

**Cost.** `sync` also asks to repeat an edit that was only signed here, and that another directory of the same operator has since built on.

**Test.** `TestSignedEditThatTheNetworkSupersedesIsReported` in `internal/deploy/provision`, which failed before the fix.
