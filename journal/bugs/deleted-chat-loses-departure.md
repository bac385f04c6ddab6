# A loss erased a departure whose author had deleted the chat

**Found by** a model that wrote none of the code, testing groups.

**Symptom.** A member left and deleted the chat, and the servers lost the departure before anyone had read it. The member stayed in the roster.

**Cause.** The deletion erased the signed statement that the client retains for a loss.

**Fix.** The deletion keeps that statement under a hidden record, as it does for a chat that is deleted during its departure. It keeps no other member's change.

**Cost.** The profile holds the group's ID and the keys of up to 16 fork channels for up to 33 more days. Alone, they decrypt no post.

**Test.** `TestDepartureSurvivesALossAfterItsChatIsDeleted` in `client`, which fails without the fix.
