# A restore forgets the reports that followed the backup (open)

**Found by** a model that wrote none of the code, testing clients on a real cluster.

**Symptom.** The restored profile does not list such a report, and says nothing. Its case continues, but the member gets no resolution and no proof.

**Cause.** The profile log holds no report's secret. No fix has been tried.

**Test.** `client.TestRestoreRecoversALaterReport`, which is expected to fail.
