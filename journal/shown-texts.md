# Recording which disappearing texts were shown

**Problem.** "Read" was a position: in the API, and as a high-water mark in the profile log. Since a backlog is [read newest first](newest-first.md), a position covers texts that nobody has seen. Three patches had each excluded one case. Testers then found [erased unread texts](bugs/timers-of-unshown-texts.md), and [four wrong restores](bugs/read-mark-and-restore.md).

The options below were compared by reasoning. Their sizes are computed.

## The API

The caller names the versions that it showed. A position remains for the texts that start no timer (`MarkEarlierRead`). `MarkRead` must keep working for released programs, so the client remembers which disappearing texts arrived out of order since their last listing, and skips those.

## The log

| Option | Result |
| --- | --- |
| A mark that stops at the oldest unread record | It drops nothing, but returns everything that was read during a catch-up |
| A mark with a list of exceptions | It cannot list a text that has yet to arrive, awaits a resend, or is deferred. A large backlog would rewrite 3 KB at each scroll |
| Every read text, for ever | It is exact, but the daily refresh grows without a bound |
| Flag the unread texts when a backup is written, and log only those for ever | It misses snapshots, and the backups of earlier releases |
| **Every read text for 30 days, and a cumulative round for ever** | Chosen |

A text is stored before it is read, so its name outlasts it in the mailboxes. Only a backup holds it for longer. The round says that its writer held no unread disappearing text up to there. That is valid for a backup only if the register was written after it, since a text can arrive late. Registers with a text above the round stay in the daily refresh, up to 32 for each chat.
At first each run opened its own register, so a tester reached that bound with 33 runs. A run now continues the newest one under a new key.

**Limits.** If over 32 registers (of up to 128 texts each) follow a text that stays unread, the older ones return from a backup that held them unread over 30 days earlier.
If a member restores an older backup, loses a text in that way, and over 30 days later restores a newer backup that holds it unread, the round covers that text.
