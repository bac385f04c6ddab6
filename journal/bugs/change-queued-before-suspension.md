# Reinstatement released a change that a suspended admin had queued

**Found by** a model that wrote none of the code, testing clients on real processes.

**Symptom.** An admin who had not yet learned of its suspension ran `hush group remove`. The removal took effect after the reinstatement.

**Cause.** Learning of a suspension failed the queued texts, and no other actions.

**Fix.** It also fails an admin's unwritten changes and renames, with the new cause `suspended`.

**Cost.** An action that a mailbox may already hold stays pending, because members may have applied it. So does a departure.

**Test.** `client.TestSuspensionFailsTheUnwrittenChanges`, which fails without the fix.
