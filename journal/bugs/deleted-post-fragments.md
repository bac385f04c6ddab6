# A deleted long post stays in the profile

**Found by** a model that wrote none of the code.

**How it showed.** A later backup held 78 of its 100 lines.

**Cause.** A group's fragments are kept after assembly, and the deletion did not know them.

**Fix.** The client records each post's fragments, and erases them with it. Those that an earlier release read still expire after 32 days.

**Cost.** One more record for a long or deleted post.

**Test.** `TestDeletedPostLeavesNoFragment`.
