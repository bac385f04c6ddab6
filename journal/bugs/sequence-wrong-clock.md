# A wrong clock put a restored profile’s messages before its earlier ones

Found by a model that wrote none of the code, testing restores on a real cluster.

- **Symptom:** With a slow clock, a correction was shown before the post that it corrected. After a fast one, a contact ignored a later timer.
- **Cause:** A one-shot command took its sequence number from the local clock alone.
- **Fix:** The number is at least that of the newest known round, and a clock that the last receipt showed as fast is corrected.
- **Cost:** One more value in the profile. A clock that has jumped ahead since the last receipt is not detected.
- **Test:** `TestSlowClockDoesNotReorderARestoredProfilesPosts`, `TestFastClockDoesNotOutrankARestoredProfile`
