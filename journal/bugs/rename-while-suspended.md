# A rename during a suspension never reaches contacts

**Found by** a model that wrote none of the code.

**How it showed.** The command printed "Renamed.", and contacts kept the old name.

**Cause.** Contacts who could not be written to were skipped.

**Fix.** They are marked, and get the name on reinstatement.

**Cost.** None.

**Test.** `TestRenameDuringASuspensionReachesContacts`.
