# A `send` that failed on a full disk was delivered

**Found by** a model that wrote none of the code, testing the members' commands.

**Symptom.** The error was the same whether or not the text had been queued, so a repetition was a duplicate.

**Cause.** The command returned a later transaction's error alone.

**Fix.** An error after the queueing names the message, and says not to send it again.

**Cost.** None.

**Test.** `membercli.TestFailureAfterASendSaysThatTheMessageIsQueued`, which failed before the fix.
