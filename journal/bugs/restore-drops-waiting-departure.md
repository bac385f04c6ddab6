# A restore dropped a departure that waited for a post

**Found by** a new seed of [the model checker](../model-checker.md), `memberRestores/7000606`.

**Symptom.** A member posted, left the group, and wrote a backup before the post was sent. The restored profile showed that it had left, and stayed in the roster.

**Cause.** A departure is queued only after its author's posts. A restore holds those posts and deletes the intents, and only an intent or a finished post led to that step.

**Fix.** `maintainGroups` also takes the step for a member who has left and has no departure queued or stored.

**Cost.** The held post can no longer be sent.

**Test.** `client.TestRestoreSendsADepartureThatWaitedForAPost`, which fails without the fix.
