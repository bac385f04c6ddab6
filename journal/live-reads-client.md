# The member's side of live reads

A member read 2 records a second through the mix, so a group with 5 posts a second fell behind for good: p50 19 s after 20 s of load.
Live reads give it 4 rows a round. The client has to choose those rows, share the work with the mix without reading anything twice, and show the front nothing.

## Which rows get the slots

`BenchmarkQueueing` in `internal/client/liverows` models one reader on the real matching, selection and hand-over to the mix: 50 runs of 60 s, Poisson arrivals,
segments of 32 rows, every answer valid. The figures are seconds of queueing only, as p99 / maximum. A message takes about 0.5 s more. The flood columns time the other chats.

| Policy | 20 contacts, 6/s | 20 contacts, 10/s | A group, 5/s | 2/s beside a flood of 48/s | 1/s beside 5 floods |
| --- | --- | --- | --- | --- | --- |
| Channels in turn (the first design) | 1.5 / 3 | 19 / 46 | 0.5 / 1 | 0.5 / 1 | 4 / 5.5 |
| Oldest row first | 0.5 / 1.5 | 5 / 6 | 0.5 / 1 | 48 / 58 | 146 / 179 |
| Newest row first | 2.5 / 8.5 | 29 / 53 | 2 / 4.5 | 49 / 59 | 148 / 176 |
| Two slots by age, two in turn | 1 / 1.5 | 6.5 / 24 | 0.5 / 1 | 2 / 3 | 25 / 37 |
| **By age with backlogs last, and one slot in turn** | 1 / 1.5 | 5.5 / 7 | 0.5 / 1 | 0.5 / 0.5 | 2 / 3 |

Turns are fair to channels and unfair to rows: an unlucky contact's rows leave the window, and then drain at the mix's pace. With real servers, the last
of 10 messages a second took 13.2 s in turns and 6.7 to 7.4 s with the chosen policy. Newest first gains nothing, because a mailbox is shown in order.
Wrong guess: that a backlog starts at 8 rows. An ordinary contact then crossed the line and starved (maximum 40 s), so it is 16.

## The window's budget, and sub-tables

A query has one bit for each row and slot, so each 512 rows of window cost 1.8 MB an hour of upload. Same model:

| Bucket window | Upload, MB/hour | 20 contacts, 10/s | A group, 9/s | 37 at once, maximum | The mix's share of those 37 |
| --- | --- | --- | --- | --- | --- |
| 128 rows (2 s) | 0.5 | 27 / 49 | 4.5 / 10.5 | 12.5 | 68% |
| 256 | 0.9 | 17 / 42 | 2 / 3.5 | 5 | 24% |
| **512** | 1.8 | 5.5 / 7 | 2 / 3.5 | 3.5 | 16% |
| 1,024 | 3.7 | 5.5 / 7 | 2 / 3.5 | 3.5 | 16% |
| 512, as a disjoint quarter for each slot, oldest first | 0.5 | 7 / 21 | 4 / 5.5 | 4 | 16% |

Sub-tables would save at most 4.1 MB an hour over both windows, and three quarters of the servers' multiplication. But rows collide in a quarter:
a group with 5 posts a second goes from a p99 of 0.5 s to 2 s, which spends the whole target, and 2.3% of its records go to the mix instead of 0.1%.

## Sharing the work with the mix

The mix reads by index, and a row shows its index only once it is open. The first idea was a timer: read through the mix whatever is pending for 3 rounds.
On paper, that reads the head of a backlog, which live reads are about to deliver, so the mix adds nothing when it is needed most.

Instead the tracker numbers a mailbox's rows from its last signed record count, as if every record had a row. The mix then takes the first index that has no row,
or whose row is far back in the queue, and that row gives up its slot. A wrong number costs one redundant or late read. At 10 messages a second the mix read 19%, of a possible 20%.

| Rows that may wait before the mix helps | The mix's share at 6/s | A group with 9/s, p50 / p99 |
| --- | --- | --- |
| 8 | 0.06% | 1 / 2.5 |
| **4** | 0.75% | 0.5 / 2 |

## When a record may be shown

A record from the mix waits for its round's index, which shows the directory. The entry holds that index for up to a round. A row's signature covers the directory,
so a live record waits only for the previous round's index. That one is nearly always there: answer to display is 2 ms at the median.
It also covers a restore of the servers, and the order between a contact's daily and ten-minute mailboxes.

A member who has no index of a lost round can still be shown that round's record by a front that replays it. It was committed once, its sender resends it under the same ID, and the next index rewinds the cursor.

## Query timing

The poller schedules the query before it matches any hint, and the timer sends cover if the selection is late (`TestQueryDoesNotWaitForTheSelection`).
What remains is microseconds: a frame that follows a real answer on the socket is read after a 1 KB copy and a goroutine's wake-up. That guess missed [a leak through the timer](send-timing.md).

## Failover

A member keeps no standby front, which would be a fourth connection. It leaves a silent front after 1.05 s, and its first query is at the next offer.
With 100 members, while one front was paused, another killed and a hop 3 worker paused, 99.93% of 4,032 deliveries were live. The p99 was 1.5 s and the slowest 2.7 s, with a median of 0.47 s.

## Measurements

Whole networks on one machine, texts of 60 bytes, `send_to_read` in seconds. Each line is one run, with no violation.

| Workload | Target | p50 | p99 | Maximum | Read live |
| --- | --- | --- | --- | --- | --- |
| `lively-groups`: 25 members, 5 posts/s | p99 2.5 | 0.47 | 1.6 | 1.8 | 100% |
| `large-group`: 1,000 members, 5 posts/s, from 50 of them, for 30 s | p99 2.5 | 0.56 | 1.8 | 2.5 | 98% |
| The same, from any of them, for 60 s | p99 2.5 | 2.1 | **3.6** | 4.6 | 86% |
| `busy-inbox`: 10 messages/s | 15 for the last | 4.0 | 6.3 | 6.7 | 81% |
| The same at 6 messages/s | p99 2.5 | 0.49 | 1.5 | 1.9 | 100% |
| `simultaneous-answers`: 37 at once | 6 | 2.1 | 4.1 | 4.1 | 85% |
| The same, another run | 6 | 2.2 | 5.7 | **6.2** | 88% |

Both misses come from names. A member's first post in a large group brings a second record, its franked name. When nearly every post is a first one,
5 posts a second are 9 records, of the 10 that a member can read. [The post now carries the name](paired-names.md).

A member uses 55 to 56 MB an hour in these runs, and 61.5 with the full windows of 2,000 members. Without live reads it uses 22.5. Answers are 31 of that, so 50 needs shorter rows or shorter mix replies.

An idle round is three TLS records and their system calls: the offer, the query and the answer. Matching and choosing are under a fifth of its time. It starts no transaction, and the sessions of a process share its timers.
A decoder that aliased the answer instead of copying it was removed: the protobuf library takes 7% of the generator's time, for both connections.
