# No round committed while most of a hop's workers were down

**Found by** a model that wrote none of the code, testing the core.

**Symptom.** Every round aborted, and the metrics showed nothing.

**Cause.** A roster with most workers unavailable was discarded.

**Fix.** It is discarded only if its replica reaches no control quorum.

**Cost.** None.

**Test.** `server.TestRoundsCommitWhileMostWorkersOfAHopAreDown`.
