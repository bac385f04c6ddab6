# An outage of over two days expires a report that was submitted in time

**Found by** a model, as an independent tester, on real servers and clients with `hush cluster clock`.

**Steps.** A text is delivered on day 0. Moderation is down from day 25, so rounds stop after two epochs. The recipient reports the text on day 29, and moderation returns on day 33. The verdict is `expired`, and no case opens. If moderation returns on day 31, it is `verified`.

**Cause.** The report window counts rounds that did not commit, and its grace is two days. `holdReportsAfterOutage` protects only the reports that are already stored.

**Status.** Open. `TestOutageDoesNotExpireATimelyReport` in `client` is an expected failure.
