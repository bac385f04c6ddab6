# How a restore knows that the profile log is whole

## Problem

A restore took the display name as proof that nothing had expired, because each refresh wrote the name first. A refresh of 250 deletions takes several entries, and a run of one second wrote only the first.
The name then became the last register to expire. This was the second bug of short runs, after [the first](bugs/short-runs-refresh.md).

## Options

None but the last was built.

| Option | Why not |
| --- | --- |
| Write the name last | It then outlives the other registers by the length of the refresh, which short runs stretch over days |
| Make commands wait, and nothing else | A phone, or a killed command, still stops early |
| Put a count or a digest of the registers in each entry | Copies evict different registers, so the restored copy cannot compute the same value |
| A register with the oldest round in which any permanent register was logged | Chosen |

The coverage is first in each refresh, so it survives whenever anything of that refresh does. It advances only after the entries that it vouches for are stored. Commands also wait, so that the usual result is a whole log and not a notice.

It also holds the time of the newest deletion that exceeded the limit of 256. The notice can be a false alarm then, because that text may be newer than the backup.

A log of an earlier release has no coverage, and is still judged by the name.

## Cost

`TestLogOfAPhoneUsesFewSlots` measures 55 writes a day, with the other new registers. The manual gave 53 before.
