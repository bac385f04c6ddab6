# A post that a short run had buffered ends the hold on posts

**Found by** a model, as an independent tester, with real processes and shifted clocks.

**Steps.** Ana and Cal are offline. On day 0, the admin Ben changes the group's timer 12 times in a row, posts after each fourth change, removes Cal, and goes offline. On day 20, Ana runs `hush run` for 0.8 to 1.4 s. On day 35, she catches up and posts.

**Symptom.** The post is `delivered` without `group_unconfirmed`, and the removed Cal reads it: 6 of 7 runs. Without the short run, the post waits.

**Cause.** The short run stores a record that Ben wrote to the first version's channel on day 0, and does not consume it. On day 35, `RecordGap` sets `IsUnconfirmed`. `Posts.observePost` then consumes that record and calls `ApplyConfirmation`, which takes any admin's post as proof of the version, whatever its round. The stack is from a build that printed it.

**Fix.** A post or an answer confirms a version only if its round was live at the member's return, with `MaxGroupLag` to spare. Any later change is then still readable.

**Cost.** None.

**Test.** `client.TestExpiredPostConfirmsNoVersion`. The record stays unconsumed because it waits for the profile log, which the first simulated schedules lacked.
