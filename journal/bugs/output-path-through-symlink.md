# `profile backup ../FILE` wrote another file than `restore ../FILE` read

**Found by** a model that wrote none of the code, testing the members' commands.

**Symptom.** In a directory that was reached by a symbolic link, the backup was confirmed, and the restore used an older one.

**Cause.** Output paths were joined lexically with `$PWD`.

**Fix.** The parent directory is resolved as the system resolves it, also for exports and proofs. `--home` stays lexical, so that no profile moves.

**Cost.** None.

**Test.** `membercli.TestOutputPathIsTheOneThatTheSystemResolves`, which failed before the fix.
