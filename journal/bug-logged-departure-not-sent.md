# A restored member had left a group that still listed it (open)

**Found by** a new seed of [the model checker](model-checker.md), `memberRestores/6400082`, and shown only in the simulation.

**Symptom.** The profile is lost after its log holds a departure, and before the group does. The restored member sees that it has left, and stays in the roster until an admin removes it.

**Cause.** `closeEndedMemberships` erases the key of a membership whose end the mailboxes lack, and sends nothing.

**Fix.** Not tried. It should send the departure first.

**Test.** `client.TestRestoreSendsALoggedDeparture` is an expected failure.
