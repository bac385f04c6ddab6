# A move discarded a confirmed removal

Found by a model, as an independent tester.

- **Symptom:** An admin removed a member offline and moved. The member read the next post, and nothing said that the removal was gone.
- **Cause:** A move was restored as any backup, which drops the intents without an outcome.
- **Fix:** A move keeps the outbox and the intents, and sends them once the log shows no other copy. Any discarded intent that the group lacks fails with the cause `restored`. See [the design](../unsent-work-and-moves.md).
- **Cost:** The first write after a move waits for the log.
- **Test:** `TestMoveSendsTheWorkOfEveryRound`, `TestSecondRestoreOfAMoveRepeatsNothing`, `TestRestoreReportsAnUnsentChangeOnlyIfTheGroupLacksIt`, and the model's mixes `moves` and `movesAndRollbacks`

The first fix had a bug, which another model found as a tester. After a second restore of a move's file, it discarded the changes that were made since that restore too, and sent the posts that followed them.
Only the backup's intents are discarded now, and posts are held if a discarded removal is not in effect: `TestPostAfterASecondRestoreOfAMoveNeverReachesARemovedMember`.
