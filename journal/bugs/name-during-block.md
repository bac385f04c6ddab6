# After an unblocking, a group kept the member’s earlier name

Found by a model that wrote none of the code, testing clients on a real cluster.

- **Symptom:** A member who renamed itself during a block posted under its earlier name, or none.
- **Cause:** Each name is announced once, and the block discarded it.
- **Fix:** The newest name from a block is stored unseen, and applied at the unblocking.
- **Cost:** A name that is over 30 days old by then is dropped, because it could not be reported.
- **Test:** `TestNameFromABlockIsShownAfterTheUnblocking`
