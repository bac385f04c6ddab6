# The page offered a deletion that it refused, took a blank edit, and blamed an admin for an unpinning

**Found by** a model, as an independent tester.

| Symptom | Cause | Fix |
| --- | --- | --- |
| An announcement-only group offered **Delete for everyone**, and refused it | The menu used the condition of a reaction | It uses that of a post, as the client does |
| An edit to spaces left an empty bubble | Only the composer refused a blank text | The dialog does too |
| The unpinning of a deleted post was shown as an admin's act | That admin's client signs the change | The event has no actor if the post's deletion precedes it. A member who never had the post still sees the signer |

**Tests.** `client.TestAutomaticUnpinningNamesNoAdmin` and `browsertest.TestOrganizerTools`.
