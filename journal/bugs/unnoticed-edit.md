# A member missed the correction of a notice

**Symptom.** An organizer edited "at six" to "at seven". Members who had read the post got no count, no notification and no label.

**Cause.** Only a new text set `IsUnread`.

| Option | Result |
| --- | --- |
| Move the message to the end | Members would show different orders, by when each read the edit |
| An event in the history for each edit | Ten corrections of a typo add ten rows |
| Stop the timer of a disappearing text until its edit is read | Its author could keep a text that has been read on an unattended device |
| **Make the message unread again** | A message counts once, however often it is edited |

**Fix.** An edit whose text differs from the version that was read sets `HasUnreadEdit`. It is never an unread mention, because a mention passes a mute.
The page marks everything above the screen as read, which would have cleared the edit unseen. `MarkVisibleRead` now skips it, as it does a late disappearing text.

`hush read --last` marks nothing while it omits an unread message. So at first one edit of an old post kept every later post unread for a program that polls, and started no timer. It now uses `MarkVisibleRead` if it omits only edits.

**Tests.** `TestEditsMakeAReadTextUnreadOnce`, `TestEditOfAReadPostIsNoUnreadMention`, `TestUnreadEditKeepsTheTimerAndItsReadingRestartsIt`, `TestScripts/actions` and `TestOrganizerTools`.
