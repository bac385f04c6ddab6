# A slow handshake extended a round's deadline

**Found by** a model, from a failure of `TestRoundExpiresAtEveryStageTogether` under the race detector on a loaded machine.

**Symptom.** With a dial of 1 s, hop 1's deadline was 1.0008 s after hop 2's. Each stage could add up to 3 s, and handshakes are slowest in the overload that the shared deadline exists to end.

**Cause.** A fetch computed its remaining time before it opened its connection.

**Fix.** It computes that time when it writes the request.

**Cost.** None. The request's format is unchanged.

**Test.** `dataflow.TestSlowHandshakeDoesNotExtendTheDeadline`. [Test networks](../test-networks.md#three-tests-that-failed-under-load) has the faults of the older test.
