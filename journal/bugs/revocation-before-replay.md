# Revoking a link just after a restore erased its requests

**Found by** a model that wrote none of the code, testing clients on a real cluster.

**Symptom.** An unanswered request from after the backup was lost, with its evidence.

**Cause.** A paused link was read only up to the profile's last round, which was the backup's.

**Fix.** It is read up to the time of the revocation, like any other link, or up to an earlier revocation that the log holds.

**Cost.** None.

**Test.** `client.TestRevocationBeforeAReplayKeepsEarlierRequests`, which fails without the fix.
