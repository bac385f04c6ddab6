# Timers started for texts that nobody had seen

**Found by** a model, as an independent tester, with `hush read` and a slow pipe during a catch-up.

**Symptom.** About 30 of 120 disappearing texts were never printed, and were erased.

**Cause.** The command marked everything up to its last printed text. The backlog arrives newest first, so the texts that had arrived meanwhile preceded that one. The page did the same for texts among the visible ones, and for all above the screen unless it recognized a late one.

**Fix.** Both name the versions that they showed, in `Client.MarkShownRead`. For other programs, `MarkRead` with an ID skips a disappearing text that arrived out of order and has not been listed since. See [what was shown](../shown-texts.md).
An unread text whose deletion for everyone was undone started its timer too. It is now unread again (`TestUndoneDeletionStartsNoTimerOfAnUnreadPost`).

**Cost.** A member who jumps to the newest message leaves the skipped disappearing texts unread.

**Tests.** `client.TestTimersStartOnlyForShownTexts`, `TestTextThatWasEditedAfterItWasShownStaysUnread`, `browsertest.TestOnlyTextsOnTheScreenStartTheirTimers`, and the mix `reading` of `TestModel`.
