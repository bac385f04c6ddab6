# A restore discarded posts from before a block

Found by a model that wrote none of the code, testing restores on a real cluster.

- **Symptom:** A threat that had been shown could not be reported.
- **Cause:** The block was applied before the group was read, and a current block covered every round. A block before the replay also replaced the logged intervals.
- **Fix:** What precedes a restore is judged by its round alone, and both copies’ intervals are merged.
- **Cost and limits:** A blocked contact’s earlier direct texts return only after the unblocking.
- **Tests:** `TestRestoreRecoversPostsFromBeforeABlock`
