# One source of time in the client

## Problem

The client read three clocks: the wall clock, the session's estimate of the entry's, and the wall clock plus a stored lag. Each feature chose one, and only blocks corrected a wrong date.
Models that wrote none of the code found four faults in one pass. A fast clock extended a block and lost delivered texts. A slow one deleted a disappearing text with its evidence. A sleep dropped a revoked link's requests.
One command under a fast clock made contacts ignore a restored profile. A phone sleeps or restarts about 22 times a day, so a time without a connection is the usual case.

## Options

| Option | Result |
| --- | --- |
| A correction in each feature | Rejected. Blocks had 73 lines of it and a clamp, and still had the first fault |
| Act only once connected | Rejected. A member must be able to block, revoke and write offline |
| `CLOCK_BOOTTIME` in place of the monotonic clock | Rejected. A browser has none, and it stops while a virtual machine is paused. Linux uses it as the first candidate of a correction |
| Store a stamp (span, offset) in place of each time, and resolve it when read | Not built. It changes every stored format, and the expiry index is sorted by time |
| Store plain estimates, and correct them all in the transaction that gets a sample | Chosen. Estimates ascend, so a value identifies its span, and no format changes |

## How a span is dated

The monotonic clock gives each span's length, and so hard bounds for its start. Within them the wall clock gives two candidates: with the offset of the next sample, and with that of the last.
The first is right if the clock was stepped before the action, and the second if afterwards. If neither fits, the span goes just before the next one, because a device usually corrects its clock when it finds a network.
The property tests run 200 to 500 seeds. With one step before the actions, every corrected time is within 1 s. With any steps, order and bounds hold.

## A sleep and a forward step look the same

Both advance the wall clock and not the monotonic one. Deleting an expired text at once loses evidence after a step. Waiting for a sample shows an expired text after each sleep, and for ever on a phone without a network.
So such a text is hidden at once, and erased later. The cost is that the encrypted profile holds it until the next connection, or for a minute of running.

## Sequence numbers

A sequence number is sealed into the envelope, whose hash is the message's ID.

| Option | Result |
| --- | --- |
| Use the lower bound until the time is confirmed | Rejected. Copied files would then number below the lost profile with no clock fault at all |
| The reader clamps it to the stored round | Rejected. Retries store an author's texts out of order |
| Log a floor | Rejected. Two restored copies would both count from it |
| Log a lead, and count at half the rate until the time catches up | Chosen for a fast clock. All copies compute the same increasing number |
| Reseal the unsent text | Chosen for a slow clock. The ID changes |

## Wrong guesses

- The lead seemed to be enough. A clock that is set back by less than the time offline passes every check, and dated a text inside a block that had ended. Its recipient discarded it. That needed the resealing.
- The tolerance for resealing began at 2 s. A model schedule then showed a restored profile that numbered 1.5 s too low, so there is none during a replay.
- The wall clock's two candidates seemed enough. A model that wrote none of the code blocked under a clock that was 2 h slow, corrected it, and unblocked, all offline in separate runs. Both actions landed on the second, and a text from between them was shown.
  No wall clock can date that block. The boot clock can, so Linux now uses it.
- A sample that arrives after a sleep may have waited in the socket. The session now needs a sample that was requested after the wake, unless the entry's time has jumped too.

A restored profile holds its texts and names until its replay ends, and reseals them if the log has a lead.

## What no client can do

Two remainders were reexamined, and each is a pair of executions with equal inputs.

- **No boot clock.** In the first, a member blocks at 10:00 under a clock that is 2 h slow, corrects it, and connects at 13:00. In the second, the clock is right until 09:00, the member blocks at 08:00, and the same connection follows.
  Each run reads the same wall clock and gets the same sample, and a monotonic clock restarts with the process. The correct dates differ by 2 h, so one of them is wrong under any rule. Only a clock that outlives the process separates them.
  macOS and Windows have one, and now use it. Those two readers compile, and have never run. A browser has none, and a reboot resets each.
- **A snapshot of the file system** has the same bytes and inodes as the files that it replaces, so it differs from an ordinary start only in the log. Copied files do differ, and now wait for the log as a restored profile does.
  Making every run wait would put a read before each first text, about 2 s on each of a phone's 22 daily opens, to fix the order of texts after both a forward step and a snapshot.
