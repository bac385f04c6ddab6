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
