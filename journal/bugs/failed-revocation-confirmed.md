# A command confirmed a revocation that had failed

**Found by** a model, as an independent tester.

**Symptom.** An admin who had lost its role while offline revoked a shared link. The command printed "Revoked.", and the link admitted a stranger.

**Cause.** The command waited for the outbox, and read no outcome. `hush contact accept` did the same for a group's request, and `hush contact decline` did not send a group's decline.

**Fix.** A change of a link has that link's ID, and the command reports its outcome. The two contact commands share the group commands' code.

**Cost.** None.

**Tests.** `TestScripts/group_tools`.
