# Final check of the promises

The system and its checker have the same authors, so they could share a wrong assumption. A reviewer who wrote neither ran new seeds
and a new workload, and checked each history twice: with `hush-bench check`, and with a separate script, which is not committed. No promise failed.

## Runs

Each ran on 12 cores of a shared machine. The first three used commit `a2fe596`, and the last used `c15c386`.

| Workload, seed | Faults, client restarts | Messages, reads | Verdicts | Aborted rounds | Violations |
| --- | --- | --- | --- | --- | --- |
| `baseline-faults.toml`, 90417 | 10, 0 | 13,102, 13,102 | 257 | 2 | 0 |
| Mixed, 180 s, 771203 | 240, 482 | 20,790, 26,218 | 19,741 | 2 | 0 |
| `rollback.toml`, 31877 | 10, 0 | 1,935, 1,935 | 210 | 15 | 0 |
| Mixed, 120 s, 5528091 | 201, 398 | 15,710, 19,597 | 13,319 | 0 | 0 |

The mixed workload has 800 members, 40 of them offline, and 12 groups of 25. It makes 80 to 300 deliveries/s of 10 to 8,192 bytes, and
100 flood reports/s, three quarters of them forged or altered. Franking keys rotate every 30 rounds. All 13 random kinds of fault hit
every replica set of a cluster with 2 entry shards, 3 mailbox shards and P = 3. No message failed, but delivery was slow: send to read
had a p50 of 6.5 s and a p99 of 39 to 44 s.

| Promise | What the script requires |
| --- | --- |
| Exactly once | Each recipient has one read, with the sent hash and author. Each message has one stored round and a unique tag |
| Within three rounds | A round's decision, or a later one, arrives before any receipt of the third opened round after it, with no allowance |
| All or nothing | An attempt with a receipt in a committed round is stored by then. Aborted and refused attempts store nothing. Decisions do not fork |
| Reports | Every genuine or replayed report is verified, and every other is rejected |

It detected each of five planted errors. Its first versions also reported 45 partial rounds, wrongly. A receipt event names only a member and a
round, and these were for other slots: cover that replaced an attempt which was prepared too late, or the submission of a client that had restarted.

## With the command line

| Promise | Result |
| --- | --- |
| The demo does the main job | 14 s |
| An altered report is rejected | All 1,282: a flipped bit in each of 1,177 bytes, truncations, extensions and splices. None named a sender |
| 30 days | With all servers 29 days 23 hours ahead, unread messages arrived and reports verified. After the 2 days' grace: `expired`, with no sender |
| A report reveals one message | The case has no reporter. The exported file has no display name, and no text of the next message |
| Text is byte-exact | With NUL, CRLF and U+202E, and at 8,192 bytes. 8,193 are refused |
| Disks hold no plaintext | A search of all server and profile files found no display name and no unreported text |
| A group resumes from one survivor | After `--keep-state`, the mailbox tier kept its unread messages, and moderation kept its case and keys |
| Restart, backup, proof, suspension, removal from a group | Each behaved as documented |

## Fixes that had no review

| Commit | Finding |
| --- | --- |
| `206430a` | A report was resealed when the directory's *serial* changed. Moderation chooses serials, and could reuse one that a client has dropped as expired. The client now compares digests |
| `9d1236b`, `0e654c3`, `a6271d2`, `fd67288` | No defect found. The scrub of blob files depends on a Pebble layout that is not exported, so check it at each upgrade |
| `f00d402`, `c6040e2` | The privacy test keeps every assertion and threshold, and has more pairs. Its controls have AUCs of 0.82 to 0.99. With 32 pairs, it cannot detect an AUC below about 0.6 |

## Not checked

- Both checkers read events from the project's own client, so they rely on its signature verification. The histories lack 14 decisions; the script took such a round as committed if it stored a write.
- Power loss, several machines, the full burst, a flood of 2,000 reports/s, the web pages and the performance figures were not measured again.

# Second check, with 500 ms rounds

Another model that wrote none of the code read every change after `fc0dd25`, and then repeated the runs.

## Review

| Change | Finding |
| --- | --- |
| The index replay | **Fixed.** It wrote up to 16 rounds at once. Colluding members can make one bucket's index 800 KB a round, and 7 of those exceed a connection's backlog, so a returning member would be disconnected. A replay now waits for the socket after each 256 KiB |
| Readiness after a catch-up | **Fixed.** A snapshot kept the start time and the duration of an earlier readiness read. After one slow catch-up, a replica became ready straight after each later restore |
| The ratchet step | The same steps as libsignal's `getOrCreateChainKey`, including the previous counter, which wraps for an empty chain |
| Random tags and masks, reused submissions, the frame decoder | No defect found. Sealing clears the padding, and nothing retains a decoded frame's memory |
| Held replies, background probes, refusal of results, the governor, overdue tasks | No defect found. They change only when and where work happens |

| Edit to a test or workload | Judgement |
| --- | --- |
| `TestFailoverResubmitsTheSameBytes` compared only the receipt's round | Weaker: the forged receipt has the same round. It now requires that no receipt precedes the valid proof |
| `TestHealthyCluster` checked only the end of a frame's range | Weaker: any division passed. An unaligned one now needs a change of directory |
| The governor's model | Stricter: 80% of the peak at every depth, up from 70% |
| `burst.toml` drains for 5 minutes | Justified. 3,000 messages at 16 slots per second take 188 s. Latencies still count from the scheduled send |
| `hush-bench overload` | Its criteria are unchanged. They judge recovery by p50 and p90, not p99. It records 24 rounds of recovery, so a figure above 14 is only a lower bound |

## Runs

They ran side by side on pinned cores. None had a violation or a failed message. The separate script agreed on the first two, and again detected five planted errors.

| Workload, seed | Cores | Faults | Messages | Aborted rounds | Send to read: p99, maximum |
| --- | --- | --- | --- | --- | --- |
| `mixed-faults.toml`, 6120473 | 10 | 207 | 12,027 | 3 | 35 s, 83 s |
| The same with P = 9, 8837201 | 10 | 213 | 11,959 | 4 | 40 s, 72 s |
| With P = 5, 3,000 members, 500 messages/s and 400 reports/s, 2904511 * | 13 | 166 | 42,131 | 2 | 54 s, 116 s |
| `failover.toml`, 48611 | 3 | 48 | 6,082 | 0 | 2.5 s, 3.4 s |
| With P = 6 and dedicated control nodes, 33391 * | 6 | 27 | 3,731 | 0 | 2.3 s, 3.4 s |
| Only pauses of entry nodes, 70919 | 3 | 29 | 3,733 | 0 | 3.5 s, 4.5 s |
| The same * | 13 | 30 | 3,733 | 0 | 2.1 s, 3.2 s |
| `simultaneous-failures.toml`, 55103 | 10 | 12 | 509 | 0 | 6.0 s, 6.6 s |
| `partitions.toml`, 93257 | 2 | 10 | 1,693 | 0 | 4.4 s, 8.0 s |
| `overload.toml`, 17389 | 10 | 0 | 5,401 | 0 | 3.3 s, 5.4 s |
| `rollback.toml`, 26183 * | 2 | 10 | 2,090 | 24 | 9.7 s, 12.2 s |

All have the two fixes above, and those marked * also have this one.

**Clients stayed silent after a clock jump.** In a first run of `rollback.toml`, nothing was stored for 26 s after the entry's clocks were corrected, although rounds committed. No checker
flags a delay; the progress lines showed it. Clients had followed the clock to a round without a directory, so they sent nothing, got no refusal, and sampled the clock only
after 30 s. They now ping instead of each such submission, and the gap is 0.2 s. That first run also stalled for 8 s while a script shared its two cores. The stall did not recur, and its cause was not isolated.

**A paused entry replica can add more than 2 s if cores are short.** Without a fault, a message is read 0.8 s after its first attempt, and at most 1.5 s. The worst times were 2.65 s and 2.45 s over all replica sets,
and 2.0 s for entry pauses on 13 cores. On 3 cores it was 4.4 s, and 94 messages exceeded 2.8 s. All were in one minute, in which ordinary receipts took up to 200 ms. Members who failed over then missed
up to three rounds. This is not fixed.

**Arrival order.** The full-size privacy run met every limit. With five times the samples, real and cover submissions differ in arrival order by an AUC of 0.508 (0.503 to 0.512). The cause was not isolated. Sixteen repeats with `--members 4000`, each on its own 8-core machine, gave 0.494 to 0.503, with a mean of 0.500 and a standard error of 0.0024 each. So it is chance, or needs the larger or busier generator.
Selection could explain it: a submission that is sent later is more likely to follow its index and its fill.

The README's local network worked from a fresh clone. Both pages were only fetched; accepting, reading and reporting used the commands.

# Third check, with slow-node handling

A third model that wrote none of the code ran commit `b672420` on separate VMs, for 42 core-hours. [Guarantees](../docs/guarantees.md#measurements) has the figures.
No promise failed, one latency target did, and no code changed.

| Promise | Evidence |
| --- | --- |
| Exactly once, all or nothing, right verdicts, no wrong answer under faults | No violation in any run, power loss included |
| Within three rounds | No violation, but see the entry's rollback below |
| No operator learns who talks to whom; a verdict's timing reveals no sender | Two `hush-bench privacy` runs met every limit |
| One node's kill or pause aborts no round | None in 169 such faults |
| It adds at most 2 s | True with 400 members. **False with 5,000** |
| The README's commands work on 2 cores | The demo took 9 s after a build of 2.6 minutes, and `go test ./...` passed in 15 minutes. The tree was an export of the commit, with vendored modules |

Seeds: `failover.toml` 740213 (with and without faults), 740771 (entry only), and with 5,000 members 740887, 741109 and 741223; `partitions.toml` 740327; `slow-nodes.toml` 740431;
`rollback.toml` 740549; power loss 740657; `mixed-faults.toml` 740993; privacy 74119 (8,000 members) and 74231.

## Soak variants

Each had two seeds. In the runs with slow faults, nodes changed their outlier level about 1,300 times each, and in the others 140 to 600 times.

| Seed, less 7410000 | Change to `soak.toml` | Faults | Aborted rounds | Send to read p99, s |
| --- | --- | --- | --- | --- |
| 5, 12 | Faults of up to 14 s, 0.5 s apart | 513, 533 | 1, 8 | 47, 73 |
| 6, 13 | Only `hop1-*`, up to 8 s, 0.5 s apart | 223, 206 | 10, 8 | 29, 33 |
| 7, 14 | None | 885, 901 | 8, 5 | 39, 65 |
| 8, 15 | P = 5 | 878, 870 | 14, 7 | 45, 62 |
| 9, 16 | Only slow links, disks and nodes, and kills, of up to 12 s | 584, 520 | 13, 8 | 132, 45 |
| 10, 17 | 1 entry shard, 3 mailbox shards, P = 3 and 32 restarting members | 867, 914 | 9, 10 | 110, 57 |
| 11, 18 | `round_capacity` 3,000, and half of the members boosted for 60 s | 879, 877 | 25, 6 | 64, 48 |

The first check's separate script finished 9 of these 14 histories before the machines were returned. It reported two refusals as following a receipt. In both, the refusal precedes the receipt, which fits cover that replaced a late fill.
In three histories, one decision arrived up to 0.13 s after a receipt of the third round after it, which is within the propagation allowance.

## Findings

**A paused entry node adds more than 2 s under load.** `failover.toml` has 400 members, and does not show that. With 5,000, the slowest messages took 3.5 and 3.6 s from their first attempt, against a median of 0.9 s without a fault.
The slowest one's recipient had its slots refused in four consecutive rounds after a pause of 1 s. In one of those rounds, only 543 of 5,000 members got a receipt, although the paused replica served only one of two shards.

| Guess | Test | Result |
| --- | --- | --- |
| A send now waits for queued fills, so reconnections delay the whole generator | The same seed without that wait, one run each | Wrong: maximum 3.7 s, against 3.6 s |
| The generator competes with the servers for cores | Eight 2-core generators on other machines | Wrong: 3.0 to 3.5 s |

A later trace of eight 1 s pauses, on 8 cores, located the further refusals. The rounds opened before their close, which refutes another guess, and the entry read a submission within a median of 30 ms.
But for one or two rounds after the pause, the generator sent a median of 160 to 610 ms late, and both shards refused. That is when a sixth of its members reconnect, so their handshakes presumably delay all of its sessions.
Real members share no process, so this part may be the generator's own. That was not shown, and nothing is fixed. Run the members of each replica in their own process next.

**An entry rollback can leave four rounds undecided.** Round 122 had receipts when every entry disk was rolled back. Rounds 125 to 127 then opened, and 122 was decided 7.7 s after the last of them. No message was lost. The fault is beyond
promise 5's limit, and its row now says so. `late_decision` needs a further round's receipt, so it cannot detect exactly four undecided rounds. The separate script can, and found no other case.

**Privacy.** No analysis by the entry alone found a pair. Arrival order had an AUC of 0.501 (0.497 to 0.506) and 0.503 (0.498 to 0.508). Of the eight rankings, two have 95% intervals that exclude 0.5, one in each direction, both in the full-size run: index sizes 0.564 (0.514 to 0.614),
and intersection 0.442 (0.388 to 0.496). Index sizes gave 0.529 in the other run and 0.48 earlier. With 100 pairs, the command fails on an AUC only above 0.62.

## Edits to tests and benchmarks after `9ac1113`

| Edit | Judgement |
| --- | --- |
| The checker, the privacy analysis, the existing workloads, the governor and its tests | Unchanged. The other controllers were reverted with their tests |
| `hush-bench overload --max-speed` | Not weaker. It is off by default, and slows the ramp and the overload alike. Peak, goodput and recovery are computed as before |
| Goodput at equal CPU speed | An additional figure. The target still applies to the uncorrected one |
| `slow_link` | `"all"` now draws it too, so an earlier seed gives another schedule |
| The send lead's expected values; the tests of delayed frames | They follow the new constants and signatures, and keep every assertion |
| The tests of key caches and of replacing replicas | Stricter |

Not repeated: the command-line checks, the 30-day window, the web pages, `simultaneous-failures.toml` and the overload runs.

# Fourth check, with standby connections and the seal's wait

A fourth model that wrote none of the code ran commit `4674ea9`, with up to five clusters at once on one 32-core VM. It checked all 15 histories with `hush-bench check` and with a new
script, which is not committed. That script has the first check's four requirements, and detected each of six planted errors. No promise failed, and no code changed.

| Promise | Evidence |
| --- | --- |
| Exactly once, all or nothing, right verdicts, no wrong answer under faults | No violation by either checker, and no failed message |
| Within three rounds | With no allowance, one decision was recorded 10 µs after a receipt of the third round after it |
| Reports verify after a hop's rollback or wipe, and after clock jumps of 31 days | All 188 |
| One node's kill or pause aborts no round | None in 165 such faults |
| It adds at most 2 s | True on 15 cores, and at the limit for entry faults in quick succession. **False on 8 cores** |

## Runs of the fourth check

Each soak had 330 s of load on 7 cores, at 500 deliveries/s except for the first, which had 650. All were overloaded: 29 to 54% of the submissions with real slots were refused or not sent,
and the generator took 1.9 to 2.7 cores. No older commit ran beside them, so their latencies neither show nor exclude a regression.

| Seed | Change to `soak.toml` | Faults, client restarts | Messages | Aborted rounds | Send to read p50, p99, s |
| --- | --- | --- | --- | --- | --- |
| 9130201 | Only `hop1-*`, 0.5 s apart; 48 restarting members | 126, 1,541 | 212,085 | 2 | 12, 91 |
| 9130202 | `round_capacity` 3,000; half of the members boosted for 90 s, and a tenth for 60 s; 32 restarting | 513, 1,064 | 162,411 | 6 | 8, 66 |
| 9130203 | Only `mailbox-*`, 0.5 s apart; 3 mailbox shards and P = 3; 32 restarting | 187, 1,010 | 163,111 | 7 | 4, 32 |
| 9130204 | Clock skew, pauses, kills and slow links, 1 s apart; 60-round epochs; a tenth of the texts long; 5% boosted; 64 restarting | 455, 1,980 | 163,102 | 8 | 56, 214 |

[Another entry](superseded-figures.md#faults-failover-and-overload) has the other figures. Seeds: `rollback.toml` 9130301, `partitions.toml` 9130302 and `slow-nodes.toml` 9130106. `failover.toml`, in the order
of its table: 9130109 (60 s), 9130108 (170 s), 9130102 (450 s), 9130107 (150 s), 9130104 (180 s), 9130105 (300 s), 9130101 (520 s) and 9130103 (240 s).

## Failover

**The 2 s target needs idle cores.** The 8-core runs used 5.5 to 6.3 cores, with X at about 60 µs. After the first one missed, the 15-core runs were added, with other seeds. They are shorter, and have 64 faults against 101.
On 8 cores, the worst times followed pauses of entry nodes, but a kill of the mailbox control leader also gave 3.7 s from the first attempt.
Two separate clusters, one without any fault, stalled in the same 10 s, about 45 s after two soaks had started. The cause was not isolated.

**`send_to_read_isolated` is fair, but not sufficient.** It selects by the schedule alone, so not by the outcome, and it includes the wait for a slot, which the time from the first attempt omits. Its maximum, less the minimum
without a fault, bounds what a fault adds to those messages. But the target says any message, and it drops 78% of them, including all that queue behind a slot lost to the fault.
In five of six runs with faults, some message took longer from its first attempt than any isolated one from its send. So the docs give both measures. On 15 cores, the maximum of `send_to_read` was 3.2 s, against 2.6 s without a fault.

## Changes after `a63584b`

| Commit | Finding |
| --- | --- |
| `633500f` | No defect. Only `MarkRead` also rewrites a record, and only an incoming one. Deletion and expiry need a final state, deleting a conversation removes its entries, and a failed commit stops the client |
| `a332daa` | No defect. Only the operators' identity keys reach it, and both table sizes pass the same test cases |
| `dc31931` | No defect. The base point gives the same public key, and the low-order check remains |
| `ab01241` | No defect. It only rotates the candidates, with authenticated node names, and health still sorts them |
| `a4d532b` | No defect. A deferred allowance is always the newest, and precedes the frames of the call that writes it. It affects only the offered load |
| `3a2c6d0` | **Read, but later than every run.** It changes only when a throttled shard seals and when an allowance is written. No assertion changed, and it adds no test for a full quota |

| Edit to a test or benchmark | Judgement |
| --- | --- |
| The checker, and the workloads' values | Unchanged. A comment in `failover.toml` now names the isolated measure, which alone would be weaker |
| `TestMemberReturnsToItsHomeReplica` | Moved, with every assertion |
| The entry's connection and shard tests; the frame test | New signatures and names, with every assertion |
| The send lead and the index delay | New exact values for the new formulas. The bound on recovery is unchanged |
| The mailbox harness | It fetches results from the exit node that ran the Peel task, as production does. No assertion changed |
| The privacy run's arrival order | The same thresholds, in both directions. Stratifying removes differences between rounds by design, and a new test detects a planted delay |

Not repeated: promise 4 and the privacy runs, the command-line checks, the full 30-day window, power loss, `mixed-faults.toml`, `simultaneous-failures.toml` and the overload runs.
Both checkers still rely on the client's signature verification. The script could not test all-or-nothing for about 6,400 attempts with receipts, whose rounds' decisions are not in the histories.

`TestStagingReplicaComputesResults` passed on 2 cores and failed on 32. Its 30 rounds took 1.5 s, within the 2 s for which a node that was not yet listening is asked last. With more rounds, six of eight runs passed at the 42nd to 44th, and two at the third.
It now runs 60 rounds first, and keeps its 30 checked rounds and its criterion.

# Fifth check, with live reads

A reviewer who wrote none of the code wrote a recorder on the `client` package and a checker. They share no code with `hush-bench check`, and are not committed.
The checks found one fault, which is fixed, and one limit, which is not. The last runs are of commit `fa83a80`.

The recorder runs 60 members: 34 with live reads, 10 on the low-data setting, 6 who disconnect, 5 who are killed and reopened from disk, and 5 who are offline until the end.
They send direct messages and group posts of 30 to 8,192 bytes, cancel some, and remove a group member. Each operator has its own sequence of kills, pauses, restarts, old disks and
empty disks, and some faults hit all of its nodes. Every node is then killed, and a third of the reports is filed afterwards.

| Promise | What the checker requires |
| --- | --- |
| Exactly once | Each recipient's events and final history hold a delivered message once, with its text, author, round and tag, in its author's order. A cancelled one is never shown |
| Within three rounds | A round is decided, and its senders are told, by the first receipt of the third round after it, plus 3 s. The latest decision was 77 ms after that receipt |
| All or nothing | An attempt with a receipt in a committed round is stored by then. An aborted round yields no acknowledgement, record or live row. Decisions do not fork |
| Reports | A genuine report is verified and has one case with the right sender. Forged, spliced, truncated and extended ones, flipped bits and changed rounds are rejected |
| A report reveals one message | Neither it nor its case holds a name, a conversation ID or another text. A case holds no other member's fingerprint |
| Members' choices | A removed member reads none of the admin's later posts. A low-data member makes no live read. No notice tells of a loss |

It detected each of 14 planted errors. After the last run, the disks held no display name, and the only texts were the 138 reported ones, at moderation.

| Commit | Faults, client kills | Messages, reads | Reports | Aborted rounds | Send to read p50, p99, s | Violations |
| --- | --- | --- | --- | --- | --- | --- |
| `cabb8a5` | 56, 22 | 1,222, 2,231 | 108 | 1 | 0.8, 11 | 0 |
| `a4e1e6a` | 32, 10 | 691, 1,973 | 170 | 5 | 2.7, 26 | 0 |
| `28bdd2c` | 95, 27 | 1,716, 5,056 | 479 | 9 | 8.5, 50 | 0 |
| `fa83a80` | 89, 26 | 1,855, 5,350 | 451 | 8 | 2.5, 26 | 0 |

## Shortened workloads

Each had seed 81741 and 100 members. `mixed-faults.toml` had 200, at a quarter of its message rates. The machine's load average was about 200 to 1,044 during the runs of `cabb8a5`, and 19 to 37 at the starts of the last ones.

| Workload, seconds of load | Faults, messages | Violations at `cabb8a5` | At `fa83a80` |
| --- | --- | --- | --- |
| `mixed-faults.toml`, 65 | 112 to 115, 1,494 | **25** | 0 |
| `failover.toml`, 60 | 8 or 9, 669 | **122**, and 0 in a second run | 0 |
| `rollback.toml`, 130 | 10, 1,376 | 0 | 0 |
| `partitions.toml`, 80 | 5, 878 | 0 | 0 |
| `long-outage.toml`, 100 | 2, 307 | 0 | 0 |

**An altered report was not rejected. Fixed in `28bdd2c`.** One of 286 stayed `unavailable`, so the drain never connected the offline members, who had 24 unread messages.
Moderation allowed a message's round to be an hour ahead, for its own clock, and had no directory for that epoch. A committed round needs no such allowance.
The history lacks the altered bytes, so the cause was confirmed by adding 2,048 to the round: none of 8 such reports was rejected before the fix, and all 83 after it.

**An altered exported file can get `unavailable`. Fixed later, by looking for `keys_id` in every epoch.** Of 16 flipped bits in a file's round, the 7 that moved it to a nearby epoch gave that verdict, because `keys_id` then matches no directory of the epoch.
A flipped bit in `keys_id` or in the attached directory leaves the report itself intact, and it verifies with the right sender.

**The first `failover.toml` run did not drain.** It coincided with the load average of 1,044 on 32 cores. Raft leaders changed up to 255 times a minute, summed over the nodes' logs, and no member got a receipt for 2 minutes.
All 122 violations were unfinished or unread messages, and none was a wrong answer. Starvation is the probable cause; that cluster was stopped before the load fell, so its recovery was not observed.

Not repeated: the 30-day window, power loss, several machines, the privacy runs and the pages. The recorder relies on the client's signature verification.

# Sixth check, with rosters, pairs and subgroups

A model that wrote none of the code wrote a new recorder on the `client` package and the `hush` commands, and a new checker. Neither is committed, or shares code with `hush-bench check`.
The five promises held. Two faults in display names were found, and fixed in `8e50ee1`, on which every run was then repeated.

The recorder runs 140 members with profiles on disk, and one on the command line. Some use the low-data setting, reopen their profiles, return to a backlog, or stay offline until the end.
They send direct texts and posts of 20 to 8,192 bytes, cancel some, and rename themselves. The groups have 6, 20, 24 and 140 members, so the largest has subgroups, and admins remove 8 members.
The cluster has 2 entry shards, 2 mailbox shards, P = 3 and spare workers. Each operator has its own sequence of kills, pauses and restarts, and a few hit all of its nodes. Every node is then killed, and more reports follow.

The checker has the fifth check's requirements, with an allowance of 1 s instead of 3 s. It needed none: no decision or notice came after its deadline. It also requires these:

| Promise | What the checker requires |
| --- | --- |
| A name and a text in one record are reported separately | Neither report, nor its case, holds the other. A changed opening, a changed pair index and a conversion to version 1 are rejected |
| Exported files and proofs | `hush mod verify` gives the right sender and text, or `rejected` with no sender. `check-proof` agrees with the verdict |
| Groups agree | Every final roster, state and group name is the expected one. Nobody outside the author's roster reads a post |
| Names | A message has its author's name of that time. Every roster has the current name of each member who has posted or renamed |

It detected each of 17 planted errors in each history. The disks held no name or text, apart from the reported ones at moderation.

| Commit | Dedicated fronts and share workers | Faults, reopened profiles | Messages, reads | Genuine, other reports | Aborted rounds | Send to read p50, p99, s | Violations |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `443aeda` | Yes | 84, 170 | 1,612, 11,996 | 167, 272 | 1 | 1.1, 13 | **138**, all of names |
| `443aeda` | No | 90, 186 | 1,662, 13,422 | 201, 292 | 1 | 1.1, 13 | **142**, all of names |
| `8e50ee1` | Yes | 98, 224 | 2,071, 16,035 | 180, 346 | 3 | 0.7, 14 | 0 |
| `8e50ee1` | No | 103, 221 | 1,994, 15,850 | 171, 338 | 8 | 1.0, 7.9 | 0 |

The latencies are between members who stayed online with live reads. Every abort followed a kill or restart of all nodes of a hop.

**A change of a large group dropped a rename.** A new version withdraws unsent announcements, and in a group of over 16 the next one waited for a post. So 135 members never learned a name
that was set just after a removal began. A rename is now repeated until its author reads it on the current channel.

**Older posts were shown under a later name.** A change overtakes a backlog, and so does a rename that follows the change. Low-data and returning members then showed the backlog under the new name.
A text now takes the name of its round, from the author's last 8 names. Sequence numbers would order them too, but the author chooses those. A first fix kept only the names that had been
current, which misses a name that is itself in the backlog.

**Two of the checker's first requirements were wrong.** It expected old messages to take a new name, which they should not. It also gave `hush mod verify` altered reports without the file's header,
and got `unavailable` for those that parse, as the changelog says of version 1. The last two runs alter the report inside an exported file, and require `rejected`.

## Workloads of the sixth check

Each had seed 60817, and 8 or 10 cores of a shared machine. `failover.toml` ran for 90 s. `mixed-faults.toml` had 250 members, 20 to 70 deliveries/s, and 15 members who flood 20 reports/s.
`live-failover.toml`, `member-actions.toml`, `rollback.toml` and `partitions.toml` were unchanged. All six ran before `8e50ee1` and on it, with no violation. [Guarantees](../docs/guarantees.md#measurements) has the later figures.

Not repeated: the 30-day window, power loss, several machines, the privacy runs and the pages. The recorder closes profiles cleanly, so only the workloads kill clients or damage disks. It relies on the client's signature verification.

# Checks repeated after the fixes

A model that was fixing tests ran these at `353fa0d`, with seed 91127, on a shared machine. Each workload was unchanged and ran once. None had a violation.

| Workload | Faults | Messages | Verdicts | Aborted rounds |
| --- | --- | --- | --- | --- |
| `mixed-faults.toml` | 174 | 12,124 | 8,806 | 2 |
| `failover.toml` | 48 | 6,226 | 0 | 0 |
| `simultaneous-failures.toml` | 12 | 546 | 0 | 0 |
| `live-failover.toml` | 3 | 351 | 0 | 0 |
| `partitions.toml` | 10 | 1,601 | 160 | 0 |
| `slow-nodes.toml` | 7 | 22,713 | 0 | 0 |
| `overload.toml` | 0 | 5,279 | 0 | 0 |
| `long-outage.toml` | 2 | 884 | 65 | 56 |
| `member-actions.toml` | 11 | 4,281 | 220 | 0 |
| `rollback.toml` | 10 | 2,001 | 198 | 27 |
| `rollback-epochs.toml` | 4 | 3,014 | 403 | 1 |

| Other check | Commit | Result |
| --- | --- | --- |
| The upgrade from `242e042`, in the documented order and under traffic: 26 nodes, and a group of 140 of whom half upgraded | `09e86c4` | After 5 removals by admins of both releases and 4 renames, 27 sampled members had exactly their share of 25 posts, and those who remained had the right roster. 19 direct texts arrived once, and 8 reports verified |
| The tests of commands, pages and the client, on replicated networks | `93b341e` | All passed, except the script that stops one node to stop moderation |
| Power loss, by a model that wrote none of the code | `542b3bc` | No violation in 696 messages and 52 reports, under 15 power losses of nodes, one of them of all 24, and 11 of members |
| 30 days, by the same model | `542b3bc` | A text was read on day 29.98. Reports were `verified` on days 29.98 and 31.98, and `expired` on day 32.02 |

Not repeated: several machines, the privacy runs, `soak.toml`, macOS and Windows.

# Seventh check, with traffic classes, files and actions

A model that wrote none of the code listed the promises, and checked them with a recorder and a checker that share no code with `hush-bench check`. Neither is committed.
It found seven bugs, of which five are fixed. Only the first can occur without a loss of committed rounds.

## Method of the seventh check

A run has 21 to 27 nodes and 17 members. Each is a process in one network namespace, and each member has a profile on disk and its own source address.

| Members | What happens to them |
| --- | --- |
| 5 computers on `normal` | Two are interrupted as the phones are, and also go to the background. One calls `Sync` and `WaitResponses` in a loop |
| 6 phones on `low` | After 1 to 25 s online, each is killed, closed, cut off, or paused and cut off, for up to 40 s. Half of the kills wait for a call, and so can hit its transaction |
| 2 web apps in Chromium, on `low` | The same, for all of the browser's processes. The recorder unlocks the page through its form, and then makes the page's own calls |
| 4 others | One is offline until the end. One is suspended for 15 or 30 s again and again. One is removed from the large group, and one is added to it |

They share 13 direct chats, and groups of 6 and 16. They send texts of 20 to 8,192 bytes, files, photos and voice notes of up to 160 KB, and polls. They also cancel, edit, delete, react, vote, pin and report.
Three moderators claim, renew, release and dismiss cases concurrently, and sometimes act on another's claim. A call that a kill interrupts may have either result.

One to three faults of the nodes overlap, each for 0.2 to 25 s, and the next start once rounds commit again. The *ordinary* ones are kills, stops, pauses, whole, partial and one-way partitions, resets, packet loss, and an old or empty disk of one node or of one chunk store replica.
They hit a node, a leader, a majority, a Raft group, an operator or every node. At the end all members come online, and the recorder reads what each shows once none has work left.

## Promises of the seventh check

| Promise | Source | What the checker requires |
| --- | --- | --- |
| Exactly once | The brief, [guarantees](../docs/guarantees.md) | Each recipient shows a `delivered` message once, with its text and author, and one round and tag. Nobody shows a `failed` or `cancelled` one, and no fault causes `failed` |
| Within three rounds | The same | A text's fragment is acknowledged, or its sender is told, within 2 s of the first receipt of the third later round |
| All or nothing | The same | An attempt with a receipt in a committed round is stored by then. No other round yields a record. Decisions do not fork |
| A crash loses no confirmed call | Package `client` | Every message and action whose call returned takes effect, also in the browser |
| One order | [History](../docs/history.md#order) | Each author's texts are in the order sent, and all members of a group have the same order |
| Catch-up | [Catching up](../docs/catching-up.md) | Once a client says that it has caught up, or `Sync` returns, it receives nothing that was delivered earlier |
| Traffic classes | [Traffic classes](../docs/traffic-classes.md) | All of the above hold while read and upload rounds are refused or fail. A member on `low` makes no live read |
| Files | [Attachments](../docs/attachments.md) | Every member ends with the sent SHA-256 of each file and preview. No file is ever `invalid` |
| Edits | [Actions](../docs/actions.md) | Every member shows the author's last edit, and lists only real versions, in order |
| Deletions | The same | The text, file and reactions are hidden for all, no later event undoes that, and a recipient keeps the evidence |
| Reactions and votes | The same | Each member's last one counts, totals equal the listed responses, and all members agree. After `WaitResponses`, no stored vote is missing |
| Pins and description | [Groups](../docs/groups.md#description-and-pins) | All members, the new one included, have the admins' last choice, with the post's current text and author |
| Membership | [Groups](../docs/groups.md) | Rosters agree. A removed member reads none of the admin's later posts, and a new member none that was delivered before its request |
| Reports | The brief, [reports](../docs/reports.md) | A report of a text, edit, reaction, poll or file is `verified`, has one case with the right sender and content, and a valid proof. One with a flipped bit is `rejected` |
| A report reveals one message | The same | Neither it nor its case holds a name, a conversation, another member, another text or an action's target |
| Reported files | [Reports](../docs/reports.md#reported-files) | The moderator saves exactly the sent bytes |
| Claims | [Moderators](../docs/moderators.md#sharing-the-queue) | No two moderators hold one sender, a claim survives every fault, and another moderator's action is refused. A confirmed dismissal is in the audit log once, and reaches its reporter |
| Timed suspensions | [Reports](../docs/reports.md#sanctions) | Without a fault, no receipt follows the confirmation by over 3 s. Once the member is told, none precedes the end. The suspension ends by itself, and affects nobody else |
| No content in logs or on disks | [Architecture](../docs/architecture.md) | No log, metric or status holds a text, name, fingerprint, conversation, invite, credential, member's address, or any long encoded value. Only moderation's disks hold plaintext |

After a loss of committed rounds, it permits second tags, forked decisions, different orders, notices and early ends of catch-ups. After a rollback of moderation, it permits lost claims and audit entries.
It detected each of 67 errors that were planted in a record, at least one for each row above.

## Runs of the seventh check

The machine's load average was 36 to 350 on 32 cores. Faults are those of the nodes, and then those of the members.

| Commit | Seed | Kind | Faults | Messages, reads | Files | Actions | Reports | Claims | Result |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `713660c5` | 1 | Ordinary | 24, 41 | 326, 2,034 | 39 | 209 | 28 | 32 | **Bug 1** |
| `0639ab8d` | 2 | Ordinary, 2 mailbox shards | 56, 88 | 781, 4,142 | 80 | 524 | 119 | 100 | No violation |
| `640d4c62` | 6 | Ordinary, 2 and 2 shards, P = 3, across the end of a day | 54, 91 | 778, 4,207 | 77 | 568 | 116 | 113 | No violation. 3 downloads still progressed at the recorder's timeout |
| `d9c67f6d` | 8 | Kills, pauses, partitions, drains and new topologies | 40, 67 | 518, 2,743 | 53 | 399 | 88 | 65 | No violation |
| `528e9b9f` | 7 | Rollbacks and wipes of a whole hop, and a rollback of moderation | 13, 55 | 444, 2,437 | 55 | 309 | 71 | 60 | No violation |
| `8074000f` | 3 | Rollbacks of a whole chunk store | 11, 43 | 377, 1,972 | 34 | 219 | 62 | 61 | No violation |
| `898b2735` | 4 | Accepted losses of the mailbox tier | 8, 50 | 421, 2,087 | 50 | 231 | 40 | 48 | **Bug 2** |
| `28e42c05` | 4 | The same | 8, 45 | 381, 1,811 | 40 | 206 | 33 | 40 | **Bug 4** |
| `8a3003b0` | 5 | Restores of every server | 10, 46 | 392, 2,077 | 39 | 182 | 30 | 13 | **Bugs 2 and 3** |
| `528e9b9f` | 5 | The same | 11, 58 | 457, 2,517 | 56 | 211 | 47 | 34 | **Bugs 2, 3, 5 and 6** |
| `28e42c05` | 5 | The same | 10, 47 | 401, 2,338 | 44 | 190 | 36 | 27 | **Bugs 6 and 7** |
| `9a505cdd` | 12 | Ordinary, 2 and 2 shards, P = 3 | 13, 53 | 479, 2,423 | 43 | 203 | 54 | 41 | No wrong answer. 13 late notices, 10 unfinished downloads |
| `9a505cdd` | 5 | Restores of every server | 5, 51 | 400, 2,153 | 32 | 144 | 28 | 23 | No wrong answer. 5 late notices, 1 unfinished download |

The last two runs shared 5 saturated cores: the joins took 5 minutes in place of 10 s. Their notices came up to 5.6 s after the deadline, and their downloads were still progressing at the timeout. Starvation is the probable cause of both, which was not isolated.
The first of them had no vote, because its polls arrived too late, so only 65 of the planted errors applied to it. The second had half as many restores as the runs that showed bugs 5 and 6, so it is weak evidence for their fix. Seed 4 was not repeated on that commit, and a third run was stopped before it had a result.

The times from send to read measure nothing here. The network was down for much of each run, and the phones wrote more than their slots carry.

## Finds of the seventh check

| Bug | What members saw | State |
| --- | --- | --- |
| 1 | An addition overtook a post of several fragments. Its author showed it at the first fragment's round, and its readers at the last one's, up to 58 rows later | Fixed in `ffb74ef7` |
| 2 | A member whom a welcome resynchronized never read the remaining posts of its previous version. In a simulation, it showed 9 of 120 | Fixed in `a47b933b` |
| 3 | After 4 further brief losses, a member no longer read the retransmission of a lost change. One who was away stayed on an old version, with no notice | Fixed in `b598175c` |
| 4 | A removed member's last vote was lost. The 6 members who had read it counted it, and the other 9 counted its previous vote | [Fixed](bugs/repeated-brief-losses.md#a-former-members-lost-vote) |
| 5 | A text was stored and read, and its author was suspended before the reply. A restore then lost the round and the suspension, and the text became `failed` | Fixed in `6445e226` |
| 6 | A restore lost a few seconds that held an upload. The sender uploaded nothing again, because only 30 s without a commit caused that | Fixed in `6445e226`, and for a report's copy later |
| 7 | Ten restores in 150 s split a group of 6 with one admin. Two members got `group_diverged`, and the other four lack 9 of their `delivered` posts | [Fixed](bugs/repeated-brief-losses.md). A simulation showed three causes |

The guarantees also said that a message has one round and one tag. A post that overlaps an addition has two, by design, and they now say so.

Six of the checker's first requirements were wrong. An action has no state events of its own, so the check of three rounds covers only messages. A former member always has `lacks_responses`. A deletion unpins its post.
A report's copy returns to `waiting` after a loss of its chunks. A new member orders an overtaken post by its own copy. The first test names also occurred in the web app's cached scripts.
One more alarm was a case that a restore erased after its reporter had the resolution, and one a lost file that had been deleted for everyone.

Of the 141 earlier reproductions, 133 passed at `713660c5`, and none showed its bug. The other 8 stop with the harness errors that [ported-checks](ported-checks.md) explains, each for the cause given there.

Not checked: the 30-day window, wrong clocks, full disks, power loss, several machines, floods, disappearing messages, blocks, restores of profiles, appeals, and that slots are independent of conversations.
No real phone ran. The recorder relies on the client's verification of signatures, sees no receipts in the browser, and does not compare the page's rendered text.

# Eighth check, after the last fixes

A model that wrote none of the code repeated the check with its own recorder and checker, which are not committed. They reuse the fault injection and the checks of rounds of the earlier reproductions.
No delivered post was lost or shown twice, no group forked, no removed member read a later post, and no verdict was wrong. **Four smaller finds are open.**

## Method of the eighth check

A run has 16 members, each a process with a profile on disk. Seven are on `low`. Those and three others are killed, also during a call, or cut off or paused for up to 35 s, while the rest write to them.
They share 14 direct chats and 3 groups. Two groups each have one admin, one of them a phone, who removes 3 members and adds 3. The load ends with hundreds to thousands of unread records. All members use a boost 45 s later.

*Ordinary* faults are the seventh check's without old or empty disks, and also the loss of a site and an entry replica's restart during a mailbox outage. A *restore* returns every server to a snapshot of 1.5 to 8 s earlier.

The promises are those of the seventh check, except pins, claims and suspensions. These are new or stricter:

| Promise | What the checker requires |
| --- | --- |
| Catch-up | After `IsCatchingUp` ends or `Sync` returns, no earlier text arrives. After a restore, the copy that was read counts |
| Membership | A removed member shows no post whose author's roster lacked it. A new member shows each one whose author's roster had it. No member has `group_diverged` |
| Actions | All remaining members show the same text, deletion, reactions and votes, also after restores |
| Unread state | An edit of a read text sets `HasUnreadEdit`, with at most one event. Each unread count equals the history's |
| Forwarding | A forwarded file has the original's SHA-256, and every member has the same preview |
| Repeated reports | A case counts each reporter once |

It detected each of 43 planted errors, in each of two records.

## Runs of the eighth check

The machine's load average was 25 to 260 on 32 cores. Faults are those of the nodes, and then those of the members.

| Commit | Seed | Kind | Faults | Messages, reads | Actions | Verdicts | Result |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `bde9380b` | 4 | Ordinary, 2 and 2 shards | 31, 104 | 597, 4,248 | 406 | 43 | **Find 1.** 4 unfinished downloads |
| `bde9380b` | 7 | Ordinary | 25, 49 | 377, 2,413 | 208 | 31 | No violation |
| `bde9380b` | 8 | Partitions of an entry shard's majority | 4, 50 | 206, 1,585 | 142 | 27 | **Find 1** |
| `bde9380b` | 5 | Restores, 7 nodes | 22, 74 | 560, 3,673 | 326 | 35 | No wrong answer. 14 unfinished downloads |
| `bde9380b` | 6 | Restores | 20, 73 | 557, 4,230 | 305 | 43 | No violation |
| `6076da44` | 11 | Ordinary | 18, 47 | 376, 1,831 | 141 | 21 | No violation |
| `6076da44` | 9 | Restores, 7 nodes | 14, 55 | 415, 3,308 | 215 | 30 | **Find 2.** One catch-up ended 2.4 s early |
| `6076da44` | 10 | Restores | 13, 50 | 323, 2,504 | 189 | 20 | **Finds 3 and 4** |

The unfinished downloads were on phones, and their number was still falling at the recorder's timeout. In seed 4, a paused admin's process ended without a log line, for an unknown cause, so one removal was never made.
The checker's first version required a report's lost copy to return. That copy is `waiting` for a cover upload, as documented.

At `bde9380b`, with seed 81733, three workloads ran unchanged and had no violation: `three-sites-outage.toml` (5,067 messages), `member-actions.toml` (4,252) and `rollback-epochs.toml` (2,955).
The first saturated its 6 cores, so its latencies measure nothing.

Of the 141 reproductions, 130 passed at `bde9380b`, and none showed its bug. Eight stopped as [ported-checks](ported-checks.md) explains.
The other three timed out while their cores were saturated: `restore_loses_texts_beyond_4096`, `removed_replica_is_never_erased` and `late_retry_duplicates_deleted_post`. The last two then passed when they ran alone, and the first was not repeated.

## Finds of the eighth check

None has a test, and no cause was isolated.

| Find | Steps | What members saw |
| --- | --- | --- |
| 1 | Two of an entry shard's three replicas are cut off for 25 s. A member connects within a second of their return | `IsCatchingUp` was false up to 4.5 s before it read texts of that time. `handleWelcome` takes `SyncRound` from the replica, which probably still lacked decisions. `Sync` never returned early |
| 2 | An admin removes a member, the servers are restored, and that member deletes its post | Nine members show the deletion, and the admin and one other show the text. The deletion is `held` for its author |
| 3 | A member's edit is lost in a restore, and the member is removed | Two members who had read the edit keep it, and three show the original. The edit is `held` for its author |
| 4 | A post is lost after others have read it, and gets a reaction. Its author writes it again after two additions | The two new members show it without the reaction, and without `lacks_responses` |

Not checked: the web app and the pages, pins, claims, suspensions, blocks, timers, damaged disks, accepted losses, wrong clocks, the 30-day window, power loss and several machines.
Only `member-actions.toml` and the reproductions restore profiles, so the fixes of that between the two commits did not run. The recorder relies on the client's verification of signatures.
