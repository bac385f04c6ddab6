# With Data saver, posts are slower once in six hours (open)

**Found by** a model that wrote none of the code, reading the tests.

**Symptom.** `TestDataSaverReadsQuietGroupsInTurn` had been given 40 s more for each group after six hours. With its original limits it fails 4 of 20 runs.

**Cause.** Every six hours a background member probes each group's channel of changes, in case a notice was lost or withheld. Those probes take slots from the groups' posts.

**Fix.** None is possible within the slot schedule. Four groups need 160 s of the 180 s, so any other read in that turn exceeds the limit, however the probes are spread. Without the probes, a member who missed a notice would read a superseded channel for good. More slots would cost the data that Data saver exists to save.

Spreading the probes was tried later. Four posts then took 200 s each, instead of one that took 320 s, so the limit was missed four times as often. The change was undone.

**Cost.** None.

**Test.** `client.TestDataSaverReadsFourQuietGroupsWithinThreeMinutesAtAnyTime` is an expected failure.
