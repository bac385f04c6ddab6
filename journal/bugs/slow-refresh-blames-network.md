# With Data saver, a check of reports blamed a working network

**Found by** a model that wrote none of the code, testing clients on a real cluster.

**Symptom.** With four open reports, Check now said that the network did not answer, and `hush reports` exited with a timeout.

**Cause.** Data saver reads one answer in 40 s, and both treated their timeouts as a failure of the network.

**Fix.** While the client is online and rounds commit, the page says that it is still checking. The command prints what has arrived, with a warning, as `hush read` does.

**Cost.** None.

**Tests.** `memberapi.TestSlowRefreshOfReportsIsNoNetworkError`, `membercli.TestReportsPrintsExactTextsAfterATimeoutOnAWorkingNetwork`.
