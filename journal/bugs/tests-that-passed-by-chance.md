# Five tests passed only by chance

**Found by** a run of CI in which `internal/client/session` hung for an hour, and then by repeating each package's tests, several at once and each in its own network namespace.
Three whole runs had passed the first test, so a whole run is too small a sample. Twelve copies of its package showed the hang within two minutes.

| Test | Failures | Cause | Replacement |
| --- | --- | --- | --- |
| `TestFramesAreMergedWhileWavesAreRefused` | 5 of about 23 runs hung | It waited for a submission with a read slot. Refused waves repeat every 5 rounds and such frames every 10, so in one random phase of five the waves replaced all of them. Each receive had a timeout, and the loop had none | It checks every submission during three refused waves. 400 of 400 runs passed |
| `TestAbsentReplicaCatchesUpAfterItsPeersRestart` | 2 of 24 | It waited until neither peer had a spill file, while it kept writing. Each checkpoint spills the one to three entries in flight | Two successive sets of spill files must be deleted. 36 of 36 passed |
| `TestWebAppHoldsEachQueryForTheReleaseDelay` | Once, on a busy machine | By reading: a late query, or a reconnection's handshake, counted for the next offer. The relay also mixed the held frames of two connections | It skips handshakes, and releases an offer only after an interval without a query. 12 of 12 passed on one or two cores |
| `TestMoveKeepsDraftsAndEndsWithOneConfirmation` | Once, on a busy machine | By reading: it checked the links as soon as the banner had gone, but the page can load the two separately | It waits for both |
| `TestInviteFromBeforeTheFirstRoundExpiresInTime` | 2 of 152 | It joined once the entry's clock had advanced, but moderation agrees on the time separately | It waits for moderation's clock too |

The first three still fail when the code that they cover is removed. A model that wrote none of them reviewed the first four.

**The system was right in the first case.** We first suspected that the waves starve a phone's regular reads. But the entry caps all members' read slots equally, so a wave gets at least the page that it replaces.

**The race script had a race too.** Its concurrent listings wrote blocks of 4 KiB to one file, and one run split a name between two lines. Each package now has its own list.
