# A restored profile erased the key of a group's only admin

**Found by** the model that fixed [a restored departure](post-suppresses-departure.md), by reading. It is shown only in the simulation.

**Symptom.** A profile was lost with a logged, unsent departure. The admin then promoted that member and left. The restored departure failed, but after a restart the profile showed that it had left, so the group listed it as its only admin and could not be changed.

**Cause.** The membership stayed marked as ended, so each start tried to leave again, and erased the key if that was refused.

**Fix.** `startDeparture` records the intent once, and clears the mark. The only admin's departure fails with a notice, and that member stays, as it would have without the restore.

**Cost.** None.

**Test.** `client.TestRestoredDepartureOfTheOnlyAdminFails`, which fails without the fix.
