# A restored admin could not send its description or its pinned posts

Found by a model, as an independent tester.

- **Symptom:** Both were `waiting` for it and for every new member.
- **Cause:** A checkpoint named the pins and lacked their texts, and a member ignored the copies of its own posts.
- **Fix:** A checkpoint holds the copies. A member who lacks its own post makes further copies from the newest one.
- **Cost:** A checkpoint grows by the size of up to six texts.
- **Test:** `TestRestoredAdminSendsItsPinsToANewMember`

The first fix put the texts in the same checkpoint as the keys. Another model found that runs of a few seconds then no longer completed it, so a restore lacked the group.
The texts now follow the keys in entries of their own: `TestPinsDoNotDelayTheKeysOfACheckpoint`.
