# One malformed welcome made a client panic at every start

A model that wrote none of the code found this on real processes, testing inputs.

**Cause.** A decoding error was ignored. The transaction never committed, so each start read the record again.

**Fix.** A welcome must decode, have a snapshot key, and name no future round. A fuzz target sends authenticated, malformed envelopes on each receive path of a group.

**Cost.** None.

**Test.** `FuzzGroupEnvelope` in `client`, which fails without the fix.
