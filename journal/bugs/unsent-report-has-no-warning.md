# The web app does not warn of an unsent report

**Found by** a model, as an independent tester, in Chromium on a local network.

**Steps.** In the web app, report a text of 2.8 KB. Close the app 5 s after "Your report is on its way".

**Symptom.** No line says "Keep Hush open" at any time, and moderation has no case until the member next opens the app. The report needs about 8 s on `low`.

**Cause.** `renderUnsent` in `banners.js` lists queued reports, but only while `state.isOutboxDelayed`. That follows `Status.OutboxSize`, and a report is no outbox entry.

**Fix.** The banner follows `Status.UnsentControlCount`, which counts reports.

**Tests.** `browsertest.TestWebAppWarnsOfAnUnsentReport`.
