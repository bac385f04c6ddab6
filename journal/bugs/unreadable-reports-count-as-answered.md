# `hush mod status` counted unreadable reports as answered

**Found by** a model that wrote none of the code, testing the operator's tools on a real cluster.

**Symptom.** Between the loss of every disk and `import-keys`, "Reports answered until" followed the clock, although no report got an answer.

**Cause.** It was the intake's cursor, which also passes the reports that it cannot decrypt.

**Fix.** It stops at the first unexpired epoch that has a directory whose key is lost. The console's warning of a late intake uses the same value. Stopping at the first unreadable report was rejected, because any member can write one.

**Cost.** Without a backup, the time stands still, and the warning stays, until those epochs expire.

**Test.** `moderation.TestStatusNamesLostKeysUntilTheirImport`.
