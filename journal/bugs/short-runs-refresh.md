# Short runs never refreshed the last settings of a large profile

Found by a model that wrote none of the code, reading the code.

- **Symptom:** A profile that was online for seconds at a time restored only some of its contacts and blocks, without a notice.
- **Cause:** Each run began the daily refresh at the first key, so the last ones expired from the log.
- **Fix:** The refresh takes the oldest settings first.
- **Cost:** None.
- **Test:** `TestShortRunsRefreshEverySetting`
