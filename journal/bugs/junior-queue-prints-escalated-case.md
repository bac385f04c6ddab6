# A junior's `hush mod queue` prints the escalated case

**Found by** a model, as an independent tester.

**Symptom.** One sender has an escalated routine case and an open threat. The junior's row has the ID and the text of the escalated case, which a junior cannot close, under the category `threat`.

**Cause.** The command prints `FirstCase`, while moderation ranks a junior's row by `FirstOpenCase`.

**Fix.** None: the bug is open.

**Test.** `modcli_test.TestJuniorQueuePrintsTheOpenCase`, an expected failure.
