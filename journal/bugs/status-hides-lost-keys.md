# No status showed that moderation had lost its keys

**Found by** a model that wrote none of the code, testing the operator's tools on a real cluster.

**Symptom.** Between the loss of every disk and `import-keys`, every node was ready and no report was answered.

**Cause.** Only `export-keys` compared the keys with the retained directories.

**Fix.** `hush node status` and `hush cluster status` name the problem and the command. The node stays ready: an operator without a backup could otherwise not wait for a restart for a month.

**Cost.** None.

**Test.** `moderation.TestStatusNamesLostKeysUntilTheirImport` and `localcluster.TestDiagnosisNamesLostKeysOnce`.
