# Files that were copied during a replay did not say that they were outdated

**Found by** `client.TestModel`, seed `restoresAndRollbacks/3100252`, once its oracle no longer trusted `Profile.IsRecovering`.

**Symptom.** A member dismissed the notice of a restore, and copied the profile's files before the replay had ended. After a later return to those files, the profile lacked its own messages, without a notice.

**Cause.** Only the start of a replay raised the notice. An unfinished one took the entries of all later runs for its own.

**Fix.** A replay records the round that its notice covers. A later entry of another copy raises `outdated`, unless `restored` is still shown.

**Cost.** One optional field in the profile.

**Test.** That seed in `client.TestModelRegressions`.
