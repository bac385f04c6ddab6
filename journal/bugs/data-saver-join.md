# With Data saver, a join took up to 20 minutes

**Found by** a model that wrote none of the code, testing the clients.

**Symptom.** An admin accepted a running member with Data saver, and posted. The member had not shown the post after 521 s. The simulation took 23 slots of 40 s, of which 17 were unused.

**Cause.** The welcome caused a probe of the snapshot's channel only up to the member's last probe of all channels, which preceded the snapshot. It then waited for the next of those.

**Fix.** In the background, that probe extends to the welcome's round.

**Cost.** None: the read replaces cover. The welcome and the snapshot still take a slot each, before the 3 minutes of a post. On real processes, the first post then took 355 s in one run.

**Left.** A post right after the join took about 200 s, behind the announcements of names: `TestDataSaverReadsAPostWithinThreeMinutesOfItsJoin` is an expected failure.

**Test.** `client.TestDataSaverReadsTheSnapshotAfterItsWelcome`, which fails without the fix.
