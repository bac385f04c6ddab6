# Reading a backlog newest first

## Problem

A returning member read each mailbox from its cursor. The newest messages came last, and the first wave could fetch only one page of a mailbox, because it did not know the size.
It also probed each of its groups, which took 10 of the smallest catch-up's 12 pages with five groups, and showed the exit the member's set of groups at every open. [Catching up](../docs/catching-up.md) describes the result.

## What may be processed out of order

| Option | Result |
| --- | --- |
| Process every record on arrival, and store the missing ranges | Rejected on paper. Departures, notices of changes, resend requests and new ratchet sessions depend on the order, so each would need its own repair. That kind of repair caused most of the client's earlier bugs |
| Show texts early from memory, and let the cursor fetch them again | This was the mechanism for new posts. For a backlog it doubles the pages |
| Decrypt a contact's text on a copy of the ratchet, and commit it in its turn | It needs no bound on skipped keys. But each early text costs up to 2,000 key derivations, which measured about 6 ms |
| **Fetch in any order, store what waits, and consume in order. Show only independent texts early** | The order of effects is unchanged, and no page is fetched twice. It replaced both the early posts and a contact's overtaking mailbox |

Storing only the ranges that were shown is not enough. A backlog that cannot be shown early, such as one behind an unread change, would be fetched again at every short open, and the cursor would never move.

A returning member's change used to wait for up to 1,500 earlier posts. That held back every post of the next version, so one new member during the absence undid the whole order. It now waits for 32, as for anyone else.

## What a read names

The plan was that every read names the k-th newest page. That is needed while the size is unknown. Afterwards it is worse than an index, on paper: each write between the count and the read shifts the page, so the read overlaps one page and misses as many records.
In a flood it would never hit a given record. Indexes that are aligned from the end are exact, and reveal the same: the backlog's length, to within a page.

Pure newest-first can starve: with one new post in each slot, every page has one useful record, and the backlog never shrinks. So partial pages alternate with whole ones.

Spare slots are divided evenly among the mailboxes of unknown size. Equal depths in one round are therefore a weak sign to the exit that two mailboxes share a reader. That was not measured.

## The waves

| Option | Result |
| --- | --- |
| Two waves, of two thirds and a third, at any size | Rejected. After a week, 341 blind pages would be divided among about 190 mailboxes, most of which have one page. A week's 1,200 messages need about 470 of the 512 pages when none is wasted |
| Two thirds of the remainder each time | An hour's 30 pages took three passes, the last for 2 pages |
| The second wave on a fixed timer | Rejected earlier: it is [wasted whenever the read pass is slow](phone-schedule.md#decisions) |
| A wave of 40 in every round | Kept for `normal`. On `low`, the real client took **60 s** for a week's backlog on a machine with a load average of 80. We attribute that to waves that left as cover, and did not trace it |
| **On `low`, a wave a second, and at most 24 early texts in a transaction** | 12.1 to 12.6 s in three runs, at load averages of 40 to 105. The two changes were not measured separately |

The cliff is steep: one lost wave of a full catch-up costs 40 regular slots, which is a minute. Repeating such a wave would show the entry how long the client had worked, so the only remedy is not to be late.
A slow phone may still be, because it builds an onion in about 20 ms. No phone was measured.

A week is 1,008 bucket digests. They share transactions, a day at a time, because each commit syncs the store.

## Probes that remain

Digests pass before the catch-up reveals a group's next version, or a restore's links. Probing those cost a page for each channel and day: 6 minutes for 250 links. The digests now stay in memory until the absence has been read.

A background member's digests come a minute apart, and its own post needs a view of the group's changes that is at most 72 s old. So it still probes that one group. The exit sees the post there anyway.

Digests derive from addresses, so a write without a hint is no longer unannounced. The tests of hidden texts now write to no bucket.

## A boost's submission

A second submission alone gains little, because a full round refuses both. The gain is the entry's rule that a boost gets only the quota which the recent number of members leaves.
That rule is checked before the proposal, as the budget is, so concurrent batches on several replicas can still overdraw it.

The peak quota was part of the replicated state machine. A log of the previous version can hold a submission that the new one refuses, and replaying that round without it would give hop 1 a second input (I4). The replay abandons such a round.

## What is missed, and why

[Performance](../docs/performance.md#phones) has the figures. A run cannot contain the digests of a real absence, so each phone first downloads as many bytes over its emulated link.

- **The month was 450 to 453 MB, against 450.** Twenty hours in the foreground take about 347 MB, the opens 73 MB, and the digests 32 MB. An open is nearly all pages: the handshake is about 5 kB (computed), so shortening it could gain only 3 MB.
- **Some opens never become current.** The catch-up's size may not depend on the backlog (I10). After a short absence it has 12 pages, so 300 posts still take about 130 s on `low` (computed), although the newest now come first.
  Each run had such opens, and in one they came close enough to 1% to raise the p99 to 9.1 s.
- **The week has little margin.** Its backlog needs about 470 of 512 pages. More direct messages in more ten-minute periods, or one lost wave, would exceed 20 s.
- **Changes are a chain.** A version's mailboxes are known only once the previous change is read, so each change costs a pass, and the waves have usually left by then. The workloads have no changes.
  With 60 waiting posts on `low`, on loopback, in one run of each: the newest took 1.2 s without a change, 3 to 9 s with one, 8 to 11 s with three, and 51 s with ten. Before changes overtook even a short backlog, three took 24 to 30 s.
  Idle write slots could read a new version's first change, which would halve that. Removing it needs one mailbox for the changes of many versions, which a removed member could watch.
- **A post can precede its author's name,** if that member first posted during the absence. The name could replace padding in every post, as the proof does, and be stored only while the author has none.
- **Phone to phone p99** is that of the busiest phones, which receive more than their slots can read.

The open's median is 1.4 s, and its bound on these links is about 0.8 s:

| Step | Bound | What the implementation adds (computed) |
| --- | --- | --- |
| TCP, TLS, and `Hello` with the first digests | 270 ms | |
| The other digests, about 40 kB, in slow start | 90 ms | 45 ms in the benchmark |
| Matching them | | A fixed 100 ms |
| The wait for a round, and the way to the entry | 295 ms | A send lead of about 140 ms more, for jitter and the spread |
| The read pass, and the way back | About 170 ms | A further round when the wave was not prepared in time |

None of these was shortened. TLS resumption with early data would save a round trip, but `crypto/tls` has no early data over TCP.
