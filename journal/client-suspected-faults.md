# Suspected faults of the client

A model that wrote none of the code suspected these, by reading or from one run. The tests are in `client/suspected_fault_test.go`.

| Suspicion | Result in the simulation |
| --- | --- |
| Adding a contact again reveals a block | The requester gets no answer, as from a contact who has deleted the conversation |
| A group that was requested over 30 days ago, and accepted since, is not restored | It is restored, because an unanswered request is [logged daily](bugs/late-restore.md) |
| A long post that a reader shows becomes `cancelled` | Not at any of 24 times of the cancellation |
| A removed member lacks long posts from before its removal | Not at any of 12 times of the removal. Only a post that was incomplete at the removal is missing |
| `maintainGroups` uses a nil state after `settlePosts` has closed a group | The next step returns at once, because a closed group has no intent and no proposal, and the rest are skipped. The test is in `client/group_outcome_test.go` |
