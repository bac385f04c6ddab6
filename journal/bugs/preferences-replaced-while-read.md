# Quick changes of a setting failed in the web app

Found by a model, as an independent tester.

- **Symptom:** "Device or resource busy", and the setting kept an earlier value.
- **Cause:** The browser's file system cannot replace an open file, and reads and writes of the preferences shared no lock.
- **Fix:** They share one.
- **Cost:** None.
- **Test:** None in the project. It needs the browser's file system and a key that repeats every 33 ms.
