# After a move, a renamed request waited for the confirmation

Found by a model, as an independent tester of the fix for moves.

- **Symptom:** A request that a rename followed stayed unsent until `hush profile confirm`, while each command said that going online would send it.
- **Cause:** A restore holds the display name until the member confirms it, and the request had to be sealed again with that name.
- **Fix:** The name counts as confirmed once the log shows that no other copy has run since the move.
- **Cost:** None.
- **Test:** `TestMoveSendsARenamedRequestBeforeTheConfirmation`
