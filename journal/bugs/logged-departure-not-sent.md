# A restored member had left a group that still listed it

**Found by** a new seed of [the model checker](../model-checker.md), `memberRestores/6400082`, and shown only in the simulation.

**Symptom.** The profile is lost after its log holds a departure, and before the group does. The restored member sees that it has left, and stays in the roster until an admin removes it.

**Cause.** `closeEndedMemberships` erased the key of a membership whose end the mailboxes lack, and sent nothing.

**Fix.** It sends the departure first.

**Left.** A queued post still suppressed the departure: see [its fix](post-suppresses-departure.md).

**Cost.** None.

**Test.** `client.TestRestoreSendsALoggedDeparture`.
