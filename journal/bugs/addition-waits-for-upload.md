# An admin's texts waited for its upload

**Found by** a model, as an independent tester.

**Symptom.** An admin sent a file, accepted a request, and sent a text. The text waited for the whole upload, and without a limit while the chunk store was full.

**Cause.** An addition waited for the earlier posts, so that its member could not read them. The later posts waited for the addition.

**Fix.** An addition overtakes a post that awaits an upload. That post is then sealed for the earlier members, as a retried one is. Its author orders it by the sealed copy, as its readers do. The first fix let one change hold two additions with a file between them, which the first member then never got. A tester found that, and such additions are now separate changes.

**Cost.** Such a post is written twice.

**Tests.** `TestAdditionAndLaterTextsDoNotWaitForAnUpload`, `TestFileBetweenTwoAcceptancesReachesOnlyTheFirstMember`.
