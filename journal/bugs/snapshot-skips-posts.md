# A member who adopted a snapshot lacked the posts of the versions before it

**Found by** a model that wrote none of the code, testing groups.

**Symptom.** After the merge of a fork in which both admins had removed a member, a member lacked a delivered post. So did a member who asked a second admin while the first was offline.
Both histories marked the gap. In a simulation of 120 such merges, 106 posts were missing.

**Cause.** A snapshot holds only the current key. The member never had the keys of the versions in between, and the admins have erased them.

**Fix.** The member posts a `MissedPosts` with the rounds that it lacks. Each author writes its texts of those rounds again, if the member was then in the author's roster.
Each copy is sealed to the member's author key. An author answers for each round once for each member.

| Option | Result |
| --- | --- |
| Admins keep 30 days of keys, and send those | Not built: every admin's profile would decrypt all of them |
| Authors write their posts again when a branch is withdrawn | Not built: it misses a member who returns after a further change, and the second admin's welcome |
| One copy for all who ask, written as after a loss | A tester found that a restriction then made delivered posts `held`, and that an addition sealed the copies for a version that the member lacked |
| **The member asks the authors** | No post is missing in the 120 merges |

**Cost.** A new kind of post, which earlier releases ignore. A copy shows that its author was online, and has a later round. Each member who asks has each text written once more.
An author who has left, may no longer post, has deleted the text or has an earlier release writes no copy. So the history still marks the gap.

**Test.** `group_missed_posts_test.go` in `client`. Each test fails without the fix.

**Later.** A welcome is now to the version that added the member, so no author has to write a copy: `TestWelcomeGivesThePostsSinceTheAddition`, in `group_skipped_version_test.go`.
