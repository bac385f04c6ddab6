# Publishing sanctions as deltas

## Problem

The suspension list was one signed document, at 47 bytes or more for each member who was ever sanctioned. That had four effects:

- Each stream began with one lookup for each standing, which ignored cancellation. Once those took 2 s, every entry replica gave up and started another, and no list ever arrived.
- Above 16 MiB the list did not fit a Raft command, so no later suspension reached the entry.
- The list carried the time of the last admission, so joins republished all of it, up to once a second.
- No status, log or metric showed any of this.

With 300,000 members who each have a warning and a suspension, the next suspension was not enforced within 2 minutes.

## Options

The entry's copy is also what repairs a rollback of moderation. So every row that the entry holds must stay signed, and two forks of the list must be found and merged. The first three options were judged on paper.

| Option | Result |
| --- | --- |
| A chain of signed deltas, one for each change | The smallest deltas. The entry keeps about 200 bytes for each change for good, unless moderation also signs compactions. A rollback needs a search for the fork's start |
| A signature on each standing | 64 more bytes for each, and a million signatures to make at the upgrade and to verify at each new replica. It still needs a way to find the differences |
| A signed Merkle root | A page is evidence only together with the whole tree of its time, which a partly updated copy lacks |
| **4,096 signed pages and a small head** | Chosen. A delta is the changed pages. A vector of versions finds the differences, also between forks, and there is no history to compact |

A page has 244 rows at a million sanctions, about 14 KB, and the vector has 24 KB. With 32,768 pages, a delta would have 2 KB and the vector 200 KB. Sanctions are rare, but so are new streams, and neither size matters.

A row is replaced, never deleted, so a reinstatement is an ordinary delta. A suspension that ends at a set time can be one too, or a further field of the row.

## Result

`go test ./internal/role/moderation -run '^$' -bench LongList -benchtime 1x` has 3 million members and 1 million sanctions, with three replicas of the entry and of moderation, and a front.
This is one run, in one process on 6 cores of a busy Xeon VM. Each time is from the moderator's request until an online client shows its suspension.

| After | Time |
| --- | --- |
| The seed | 45 ms |
| A restart of all of moderation | 31 ms |
| A restart of the whole entry | 27 ms |
| A rollback of moderation to before the seed, which recovers the million rows in 23 s | 77 ms |

`TestLongListIsEnforcedAcrossRestarts` takes the same steps with 300,000 sanctions.

## Details that a first version got wrong

- A dedicated front offered its head to its shard. But a head asserts that its holder has every earlier page, and the front offers only the changed ones. It now offers no head.
- A page's version was to increase by 1 while it is ahead of the clock. Two forks would then reach the same version with different rows, and never be compared. The step now depends on the time.
- Warnings older than 30 days rotated through the list, and expired revocations left it. Both only limited its size, so both rules are gone.

The entry is upgraded last, so moderation still sends the whole list to an entry that presents no page versions. An upgraded entry enforces that list until its pages cover it.

## The other lists

These were read in the code, and not measured.

| List | Sent whole? | Bound |
| --- | --- | --- |
| Revocations | No longer: they are in the pages | One row for each revocation, for good |
| Directories | Only those that the peer lacks | 64 days, and 32 for each epoch |
| Topologies | Yes | The nodes, and 4 bytes for each removed shard |
| Accepted losses | Those of the requested rounds | Erased with their rounds |
| Slot budgets, in an entry shard's snapshot | Yes, as a stream | The members whose budget is not full |
| A key backup's case senders | Exported whole, imported in batches | The unresolved cases that have outlived their keys |
| Moderators | Yes, to the administrator | The current credentials |
| Cases, invites, suspended members and the audit log | In pages of up to 1,000 | The last three, the members and the console's request IDs grow for good, on moderation's disks only |
