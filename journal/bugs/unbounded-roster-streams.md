# The entry could open any number of roster streams

**Found by** [a model's review](../review-rosters-and-fronts.md).

**Symptom.** Each stream makes a hop's control replica poll all of its workers in every round, so a faulty entry could multiply that load.

**Cause.** Only gRPC's limit of 16,384 streams for each connection applied.

**Fix.** A replica serves 8. An honest entry has one, and those of previous leaders until their connections time out.

**Cost.** At the limit, the entry asks another replica.

**Test.** `mix.TestRosterStreamsAreBounded`.
