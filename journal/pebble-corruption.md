# Damaged Pebble files

## Problem

A soak damaged a blob file of a mailbox shard. The replica should have discarded its directory and rejoined. Instead it
panicked at every start with `unknown metadata type: <nil>`: when Pebble v2.1.7, the latest release, cannot open a blob
file, it passes nil metadata to its own corruption report. Our only test damaged the first bytes of three other file types.

## Options

All but the last were judged on paper.

| Option | Verdict |
| --- | --- |
| Recover from the panic | A compaction runs on Pebble's goroutine, and a recovered read leaks file references |
| Disable value separation | Expiry and export would read every record's bytes |
| Verify every file at start | Restart time would grow with retention, and later damage would still panic |
| Treat any panic as corruption at the next start | A deterministic bug would then wipe all replicas |
| Check a blob file's footer when it is opened, and at start that each one is listed in the directory | Chosen |

## What the new test found

`TestDamagedFileYieldsCorruptionOrRightValues` removes, extends, truncates, zeroes and flips a bit of each file type,
before and after `Open`, and then runs a read, a command, a snapshot or a compaction.

- `Reader.Get` returns an empty value and no error if the value's block is corrupt. Only the closer reports it, and two
  callers ignored that. The mailbox uses iterators and was not affected.
- A failing automatic compaction is retried forever and starves manual ones, so `EraseOldValues` could block `Close`.
  Both kinds now end when the database fails.
- My first version blocked the opening of tables until the check at start had finished, and deadlocked: `pebble.Open`
  starts a compaction and waits for it. Our scheduler now starts none before the check.

From reading Pebble's source: a file truncated while open yields `io.EOF`, which it does not class as corruption. We now do.

## Limits

Damage is found when it is read; nothing scrubs cold files. An error from the operating system, `EIO` included, never
discards the directory, because it may be transient. [A later fix](bugs/unreadable-file.md) makes an exception for a persistent `EIO`.
