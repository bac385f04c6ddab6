# A restore 17 days after the loss recovered no later contact, block or name

Found by a model that wrote none of the code, testing restores on a real cluster.

- **Symptom:** A blocked member’s text was shown, and a lost contact’s was `delivered` and never shown.
- **Cause:** A setting was logged again only at the age of 15 days, and records expire at 30. A merged setting was also dated by the restore, and the end of a block expired.
- **Fix:** These settings are logged daily, in spare slots from a run’s first round. If the log has expired, the `settings_expired` notice says so.
- **Cost and limits:** About one record a day for each three or four contacts (estimated). No record outlives 30 days, so a restore is complete for 29 days after the profile was last online.
- **Tests:** `TestLateRestoreRecoversSettingsOrSaysSo`, `TestOldBackupDoesNotKeepAnEndedBlock`
