# A post is dropped if its author's earlier proofs have expired

**Found by** a model, as an independent tester, on real servers and clients with `hush cluster clock`.

**Steps.** A reader is offline from day 0 to day 35. A member is added on day 1, and on day 10 posts 330 incompressible bytes, which leave no room for a proof. The reader gets a `withheld` event, and never shows that post, even after the author's next proof. If it returns on day 28, it shows the post.

**Cause.** An author repeats its proof after 15 days, so an unexpired post can precede every unexpired proof. `Posts.receivePost` discards it, and nothing reads it again.

**Fix.** A text carries the proof at least once an hour, even if that takes another record. A post of an unproven author is stored, and applied after the next proof. See [the design](../expiring-state.md).

**Cost.** At most one more record for each author, group and hour. Up to 1,024 stored posts for each unproven member.

**Test.** `TestPostWhoseAuthorsProofExpiredIsShown` in `client`.
