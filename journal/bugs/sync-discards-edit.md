# `operator sync` discarded an edit without saying so

**Found by** a model that wrote none of the code, testing the operator's tools.

**Symptom.** An operator removed a worker from an outdated `topology.toml`, and ran `sync` and then `publish`. Both succeeded, and the worker stayed listed.

**Cause.** `sync` replaces an outdated file, which is right if nobody has edited it. It did not check that.

**Fix.** If the file differs from its base, `sync` still saves everything, and then fails and names `topology.toml.old`. So does a `publish` that replaces another group's edit in the same directory.

**Cost.** None.

**Test.** `TestSaveTopologiesReportsOnlyADiscardedEdit` in `internal/deploy/provision`, which failed before the fix.
