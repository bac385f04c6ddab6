# A report's JSON lacked the exact bytes of invalid UTF-8

**Found by** a model that wrote none of the code, testing clients on a real cluster.

**Symptom.** `hush report --preview --json` and `hush reports --json` printed U+FFFD for such bytes, and no `text_base64`.

**Cause.** Only the commands that print messages added that field.

**Fix.** A report's preview has it too.

**Cost.** None.

**Test.** `membercli.TestReportsPrintsExactTextsAfterATimeoutOnAWorkingNetwork`.
