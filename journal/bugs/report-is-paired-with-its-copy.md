# The mailbox operator can pair a report with its copy (open)

Found by a model, by reading.

**How it shows.** A client writes its encrypted copy of a report in the round after the report. The mailbox operator can pair the two, and see the reporter's bucket if that client also writes its profile log then. [Reports](../../docs/reports.md) lists this, and the like for a file's copy, among its limits.

**Possible fix.** Write the copy at a random time. A one-shot command would then leave without it, and a restore would lose that report. It was not tried.

**Test.** `TestReportAndItsCopyAreWrittenFarApart` in `client` is an expected failure. The copy of a file has none.
