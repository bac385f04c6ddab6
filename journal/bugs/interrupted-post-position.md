# An author showed its interrupted post before the readers did

An independent recorder and checker found this on real processes.

- **Cause:** Readers order a post by the round that completed it. Its author kept that round only in memory, and lost it if the post awaited its copy for a new member, or was held after a restore.
- **Fix:** The update takes the round as soon as it is known.
- **Test:** `TestInterruptedPostThatAnAdditionOvertakesHasOnePosition`, `TestHeldPostThatTheLostProfileInterruptedHasOnePosition`
