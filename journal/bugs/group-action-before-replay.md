# Joining or leaving a group just after a restore used the backup's state

**Found by** a model that wrote none of the code, testing clients on real processes.

**Symptom.** A restored member asked to join a group that it had joined after the backup. It ended as `removed`, stayed in the roster and missed posts.
A restored only admin, whose backup had no other member, left the group and told nobody.

**Cause.** The request had a new author key, and was written before the log returned the earlier membership, which erased that key. Its approval then replaced the earlier key.
The last member of a group leaves without reading anything.

**Fix.** A request to join waits for the log, and a recovered membership ends it. `hush group join` reads the log first. A restored only member leaves once it has read the group's changes,
and the departure fails with a notice if they add a member.

**Cost.** If the recovered membership turns out to have been removed, a request from before the replay is not sent, and the member must ask again.

**Test.** `group_restore_test.go` in `client`. Each test fails without the fix.
