# The web app can fail to save a setting that is changed quickly

**Found by** a model, as an independent tester, by random clicks in Chromium.

**Steps.** In the web app, focus **Lock the screen after**, and hold the Down key, with 33 ms between repetitions.

**Symptom.** The page shows "rename /profile/page-v1.json.….tmp /profile/page-v1.json: Device or resource busy", and an earlier value stays.

**Cause.** The origin private file system cannot replace an open file. Each save makes the page call `getSession`, whose read overlaps the next rename.

**Fix.** Reads and writes of the file share a mutex. In one run since, a held key stored the option before the last, with no error. That was not traced.

**Tests.** None. The steps no longer give the error.
