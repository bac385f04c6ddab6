# After a forced reload, Update kept the old release

Found by a model, as an independent tester.

- **Symptom:** The tab went on with the old release, under the new service worker.
- **Cause:** The page took its first controller for the first installation, but a forced reload leaves it without one.
- **Fix:** It reloads if any worker was active before.
- **Cost:** None.
- **Test:** `TestUpdateAfterAForcedReloadStartsTheNewRelease`
