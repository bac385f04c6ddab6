# Unsent work, and moves

## Problem

Independent testers, all models, found eight ways in which confirmed work vanished or was called done. Six callers each decided what "unsent" meant: the banner, `Flush`, the flushes of repairs and of uploads, a departure, and a restore.
A move was a backup with a marker, so it inherited a backup's distrust of its own outbox.

## One list

`listUnsentWork` counts the outbox, and also the steps that are due and not yet queued: intents, a departure, automatic admissions and the copies of pins. Counting only the outbox fails, because an admission begins in the round after its request is read, and the outbox is empty in between.

- Settings are left out of the banner. Nobody else waits for them, and each read of a disappearing text would make it flicker.
- A one-shot command waits for everything but messages. Those have a state that their author sees, and one refused upload would otherwise add 10 s to every command. It says that they are unsent.
- A departure runs below the components that the list needs, so it checks the outbox's routes itself.

## What a move does with its outbox

| Option | Result |
| --- | --- |
| Hold everything, and fail the intents with a notice | Honest, but the member repeats every action, and a post can overtake a removal |
| Send everything at once | The file can be restored twice. The second device would send what the first had cancelled, or undo a later change |
| Keep everything, and read the log first | Chosen. Each run logs an entry before it sends, so an empty log proves that no other copy has continued |

The same proof removes the gaps and the requests for history after a move. So the model judges a move as it does a crash: 240 schedules of its two mixes with moves passed.

Failing a backup's intents at the restore would be wrong, since the lost profile has usually sent them. They get their outcome once the group has been read.

## Which restore may replace `moved.backup`

"The same member" is not enough: an older backup of that member would delete the newer history. Decrypting the file to compare needs its passphrase, which may have changed on the other device.
So a profile records the digests of the files that it was restored from. Decryption remains for a file that an earlier release restored.

## Texts that the page has not yet stored

Keeping them in the browser's storage would recover them. It would also leave deleted and disappearing texts in files that Hush cannot overwrite, even if encrypted under a key of the profile. The page stores only their number.
