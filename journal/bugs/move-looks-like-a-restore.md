# A move to another device dropped drafts, and warned of a restore

**Symptom.** After a move, the drafts were gone, and two warnings said that messages, the name and the links might be out of date.

**Cause.** A move wrote an ordinary backup. That omits drafts, and its restore assumes that the profile was used afterwards.

**Fix.** `Client.WriteMoveBackup` includes the drafts and a marker, which an earlier release ignores. The page then shows one confirmation instead of the warnings.
A profile with an unconfirmed restore writes no marker, so a move does not hide those warnings.

**Cost.** The links are still paused until that confirmation. Resuming them automatically (on paper) is unsafe: the file can be restored a second time,
after a device has revoked a link while offline. Such a second restore can also return a draft that was sent.

**Tests.** `browsertest.TestMoveKeepsDraftsAndEndsWithOneConfirmation`, `browsertest.TestMoveDoesNotHideAnUnconfirmedRestore`.
