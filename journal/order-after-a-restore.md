# The order of writes after a restore

## Problem

Without a boot clock, a [correction](client-time.md) can date an offline action as early as the backup. Five comparisons ordered such an action against the lost profile's by that date:
the registers, a chat's deletion against an unsent text and against a stored one, a rename against a queued name, and whether another copy may have sent an envelope.
`TestModel` found two of them with the mix `clockRestores`. With seed 20164 a block lost to an earlier unblocking, and with 11036 a [deletion erased a later text](bugs/deletion-erases-restored-text.md).

## Rule

A restore, or a detected copy of the files, opens a *branch* with a random ID. Each register and envelope stores the ID of the open branch as its *origin*, and the branch closes when the log has been read.
A write of the open branch, or of the running process, is in no other copy. So no logged deletion covers it, and `State.OrderAfter` raises its timestamp above those of each earlier entry.

| Option | Result |
| --- | --- |
| Choose the other candidate of the correction | Rejected. A clock that is corrected between two runs leaves no second candidate |
| Vector clocks | Rejected. They call the two writes concurrent, which is the question |
| A flag on each write after a restore | Rejected. A snapshot from before the replay keeps the flag, and would undo what its own profile chose later. Each entry therefore carries its branch's ID, for 9 bytes, and reading one's own closes the branch |
| Always follow the log | Rejected. The original profile may run on, and its later choice should win. A timestamp that the monotonic or the boot clock has measured stays, and so does its order against every later one |
| Raise every write above the whole log | Rejected for blocks and revocations, whose timestamps are also their start. They follow only their own series |

The same rule orders envelopes that only the wall clock has dated. One that follows the copy, and whose date precedes the other copy's last entry, is resealed with the latest possible date (seed 9300046, a wrong order).
One that may precede the copy is not resealed for its date, because the other copy may have sent it (seed 9300169, a duplicate).

## Cost

Suppose that a member chooses offline on the restored copy, chooses otherwise on the original device, and only then connects the copy. If a gap without a boot clock precedes that connection, the copy's choice now wins.
Its inputs equal those of a restore under a slow clock, so one of the two must be ordered wrongly. A profile runs on one device at a time, so the rule favours the restore.

A post causes no log entry. So a text that is dated too early, but after the lost profile's last entry, can still be shown before that profile's last posts.

## Wrong guess

Unsent texts seemed to be the only ones at risk. A snapshot writes before it has read the log, and a deletion recognized such a text by its sequence number, which is a date too.
It now spares a text whose number exceeds the conversation's at the opening.
