# A starved client showed `retrying` late

**Found by** a model that wrote none of the code, starving a cluster of CPU time. A message was `saved` for 5.5 s.

**Cause.** Each send checks the deadlines, against the round that it was planned for. A send that ran seconds late therefore found nothing overdue, and left that to the next one, which could be as late again.

**Fix.** The check uses the last closed round if that is later. A process still reports nothing while it does not run.

This is the one cause that reading found, and the original run was not repeated. With only the servers starved, for 50 s, 7,020 messages had no missed deadline before the fix.

**Cost.** None.

**Test.** `TestLateSendReportsEveryMissedDeadline` in `internal/client/session`, which failed before the fix.
