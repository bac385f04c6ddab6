# Removing deleted data from the disks

## Problem

Retention deleted keys, but nothing removed their bytes. Only new writes did: a checkpoint was due after 4 or 32 MiB of
commands, and Pebble compacts when a level overflows. Deleted case text was in Pebble's files 22 days later, and a nearly
idle cluster's logs held the first day's record on day 70.

## Options

| Option | Verdict |
| --- | --- |
| Encrypt values under a key per day, and erase the key | On paper: covers no key names, such as addresses, and cases expire at times unknown when they are written |
| Restore the database from its own snapshot | On paper: rewrites all 500 GB of a shard, and needs the space twice |
| Each role compacts the ranges that it deleted | On paper: mailbox keys are random, so the range is the whole table. A role that forgets leaks |
| Pebble's blob file rewrites | Off, because they [panic on corruption](pebble-corruption.md). They are also driven by a garbage ratio, and not by age |
| A daily pass in `replica`: rewrite the log, compact every level into the last | Chosen |

A shard's records are ordered by round and live in blob files, so the pass rewrites only the mailbox keys.

## What a compaction alone missed

| Case | Evidence without the fix | Fix |
| --- | --- | --- |
| A table reaches the last level with values that a view needed, or is moved there with its tombstones | 68 to 135 of about 750 obsolete values stayed, in 3 of 6 seeds | Write one of its keys again, and compact again |
| A blob file holds expired and live pages | 200 of 200 expired records stayed | End each file at a span of 6 hours of rounds. Reports are no longer separated |
| A range tombstone from the start of the page table | On paper: it would be split into a file for every past span | It starts at its own span |
| Mailbox keys end in the last level, whose filters lookups ignored | On paper: a block read for each new address | The last level has filters |

The existing `EraseHistory` keeps no entry for followers. Daily, under load, that would send a whole snapshot to a follower
that is one entry behind. The daily pass keeps the usual entries in memory, up to the age of one interval.

## Cost

`BenchmarkErasure` on 4,000,000 records with one mailbox each, three passes in one run, on a shared machine at load average 150.
The new files of a pass were 6.1% of the database. The last pass took 28 s without its throttle, beside rounds of 4,000 writes.
The slowest commit of a round took 89 ms during it, against 79 ms before it. A shard at its steady size takes in 3.3% of that size a day, so
the pass adds about 2 to the write amplification. Tables that pass through several levels add more, which was not measured, nor was a 500 GB shard.

## Wrong guess

The first test of case text passed without any erasure: in so small a database, automatic compactions reach every table. It now disables them.

## Left

Pebble has no call that replaces its manifest, which names the first and last key of each table, even a deleted one. With the
smallest size limit it is replaced whenever it holds more changes than tables, and Pebble keeps one predecessor.
