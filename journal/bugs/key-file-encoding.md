# An identity file with a byte order mark was refused

**Found by** a model that wrote none of the code, testing the operator's tools.

**Symptom.** After an editor had saved `GROUP.identity`, commands said "expected a PEM block", although the file showed one.

**Cause.** The PEM files were the only text files of an operator that bypassed package `textfile`.

**Fix.** Identity files, private keys and node certificates now pass through it.

**Cost.** None.

**Test.** `TestKeyFilesAsEditorsSaveThem` in `internal/deploy/provision`.
