# A deletion made a fresh edit of an old message unreportable

**Found by** a model, as an independent tester.

**Symptom.** A sender edited a message of 33 days ago into a threat, and deleted it. The page offered no report, and `hush report` filed the expired first version.

**Cause.** A deleted message had the deadline of its first version. The command ignored the list of versions if that had one entry.

**Fix.** A deleted message has the latest deadline of its versions, and the command reports the listed version.

**Cost.** None.

**Test.** `client.TestDeletedTextIsReportableUntilItsLastVersionExpires`.
