# The page told a suspended member that a report was on its way

**Found by** a model that wrote none of the code, testing the pages.

**Symptom.** During a suspension a new report was "on its way", and Check now blamed the connection.

**Cause.** The page ignored the suspension.

**Fix.** It says that the report waits for the reinstatement, and omits Check now.

**Cost.** None.

**Test.** `browsertest.TestSuspendedReporterIsToldThatReportsWait`.
