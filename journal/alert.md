# The alert on real machines

## Questions

One 32-core machine saturates at about a quarter of the alert, generator included. These questions therefore need more machines.

| Question | Smallest network that answers it |
| --- | --- |
| What does each role cost for a phone on real links, with packets of 1,500 bytes? That decides how the 336 cores are divided | A tenth of the alert, on about 60 server cores |
| How many bytes does a machine of 2, 4 or 8 cores move? That decides the size of the workers, and the limit of a pass | Three machines of each size |
| Do 336 cores carry the whole alert within the targets, and where does the time go? | The full size |
| Does the network keep its promises if machines lose power, a site is lost, or every member reconnects at that peak? | The full size: each failure moves load to machines that are already busy |

## The workload

`workloads/alert.toml` gives each phone groups of its own, so each delivery is a post. Scaled to 100%, it would write about 10,000 posts a second where the alert has 510, and every phone receives a hint for each post.
`workloads/full-alert.toml` therefore has cohorts of 11 phones, which share five groups with one writer each. A cohort also shares its absence and activity, so each phone's backlog has the same distribution as before.

## The first run collapsed on servers that were 30% busy

A tenth of the alert ran on 62 cores without a violation. The full size, at commit 7ec8aa0b, had a send to read p50 of 16.5 s, and refused 22% of the writes. It was stopped during its drain, and three of its 38 histories were examined.
No machine was left out. The hosts withheld a tenth of all CPU time, and 30 to 60% on about a dozen machines.

| Step | Evidence | Change |
| --- | --- | --- |
| One starved entry replica delayed every round | It was last in 62% of them. Half of the lanes were sealed after 93 ms, and the last after 631. Decisions took 1.2 s, and 43 of 383 rounds were skipped | |
| Each skipped write round cut the read capacity by a quarter. It grew only after a pass of under 1.5 s | It ended at 1,300 pages a round, of a demand of over 45,000. Those tiny rounds still took 1.0 s | One series of skips cuts nothing. Repeated ones leave 1.5 pages for each submission, and the pass's limit follows the write rounds' delay |
| Each cut refused all uploads for 16 s. They accumulated, and each retried within 5 s, with a handshake and six chunks | Each generator sent 15 MB/s instead of 5, and the entry's packets rose from 38,000 to 63,000 a second for each replica | A refused upload waits up to a minute, and returns with one chunk |
| A phone in a catch-up gets no merged frames, and no catch-up ended | Sending indexes took 11% of a replica's CPU time | |

The last three steps each add load in response to a delay, so the network did not recover. The model of the read capacity had tested only a queue whose delay follows its load.
