# Review of the phones' protocol

A language model that wrote none of this code read it against the manual, for the commits after 278c9b64. **This is not an audit.** It found faults by reading, and showed each with a test.
"No fault found" means only that reading found none.

## Faults

| Fault | State | Test |
| --- | --- | --- |
| The entry could omit every group digest, and send only the bucket's. That leaves no gap, so the member was current without its posts. Its next session started after those rounds, and probed every group | Fixed: a committed round of the bucket must follow its broadcast hints | `TestBucketDigestWithoutItsGroupDigestEndsTheConnection` |
| A succession is stored among the posts, so the channel of changes cannot rule it out. A member who was behind showed a later post of the admin whom it removed, which the others refused | Fixed: a group without an admin shows no post ahead of its turn | `TestPostDoesNotOvertakeTheSuccessionThatRemovesItsAuthor` |
| A full chunk store ended a file's upload after 6 of 36 slots, and never ends a cover upload. So the entry could tell them apart | Fixed: an upload of a cover's size class sends every slot | `TestRefusedUploadSendsAsManySlotsAsCover` |
| A shard skips its store in an upload round without chunks. Such a round saves a commit, and succeeds while the store is unavailable. The entry chooses who is in a round, so it alone can tell one member's file from cover | Open. An empty command would hide the outage, but not the time to sync the chunks. Only the outage was tested | `TestRoundOfCoverDependsOnTheStoreAsAFileDoes` |

## Limits that were read and not tested

- The entry can send any signed group digest that covers the missing rounds, such as the whole day's. The exit can sign an incomplete one. Either makes a member read more of its groups in one wave. Only the exit sees those reads.
- An idle bucket's digest of 30 s has a far lower level than the indexes of its 60 rounds together. So an entry that fills a bucket needs about 50 writes in 30 s, and not 600. It gets one sample in that time, with noise of mean 4. The threat model's table of isolation covers only the indexes.
- An heir can write a succession with a departure that was never on the fork channel, if that admin gives it one. A member who is behind can then still show that admin's later post.
- The entry can always delay both kinds of digests together. No signature prevents that.

## No fault found

| Subject | What was checked |
| --- | --- |
| Comparing digests | The salt and the dummies derive from the secret and the whole content, the level ignores the bucket, and equal hints are kept. A hint needs the 16-byte token, which stays in the mailbox tier |
| Reordering and replay | Each kind has its own cursor, and a gap ends the connection unless it has expired. Every document that covers a round carries its losses. A member checks the bucket and the directories |
| Short broadcast hints | The signature covers their hash, with lengths, and their count must equal that of the committed rounds. The cache of verified documents compares the whole payload |
| Texts ahead of their turn | A removal on the channel of changes, a block, a duplicate and a change of the ratchet's session each stop one. A refused text keeps its records for its turn |
| Slots and frames (I10) | The waves, `acceptsReads`, `short_replies` and the split of a boost use only the schedule and the entry's own answers. A download adds no slot |
| Receipts | The member rebuilds the signed root from its digest and the path. A receipt that still has its root verifies in the same way |
| Compression (I1) | Every reader inflates in `ParsePayload`, before it verifies the content, and to at most the size that a report can hold |
| A lost lane (I4) | A Shuffle task binds the digests of all lanes before it releases anything, and a lost lane has the zero digest. A second attempt with other lanes is refused. Hop 2 binds its own input as before |

## Changed checks

| Change | Verdict |
| --- | --- |
| The checker counts a receipt only for its slots | As strict. The test has a positive control. The count comes from the client, which lowers it only if the boost has no receipt. A saved boost beside a refused first slot gives no receipt, and so is not checked |
| d65af3a0 follows a resealed text's ID; 278c9b64 starts after round 3 | As strict. Both change only the setup |
| The model's oracle and regression seeds | No new exemption, and no seed was removed. There are two new mixes |
| Expected failures of groups, floods and Data saver | Stricter: they became assertions. Those that remain were narrowed to the case that still fails |
| `TestRemovedAdminCannotPrecedeARenewedRemoval` | It passes if the post only waits. The known issues say so |
| `TestLostLaneIsLeftOutOfItsRound` | Stricter: the surviving lane must not fail |
| `checkIndexes` in the entry's cluster test | **Weaker:** it lost its background subscriber, which only a unit test of the entry now covers, and allows overlapping ranges |
| `TestOverloadRefusesUploadsBeforeWrites` | **Weaker:** its overload was a boost, and is now the writes of five members in a round of two. It no longer shows that uploads yield to a boost, and the manual's example changed with it |
| `TestQueueingDelays` | The limits are unchanged, but its model now returns a page of three, with other timing. Its figures cannot be compared with earlier ones |

## Figures

- **`monthly_mb` is too low for comparison with 450.** The model behind that target includes 38 MB of uploads, and the benchmark has none. Cover uploads alone would take 11 MB.
  The benchmark's phones also use no WebSocket and no outer TLS, as the web app does. Its digests are computed from an assumed load, and the broadcast hints are those of the small network.
- The 421 MB in [the digests' journal](digests.md) had one frame in 1.5 s. `low` now has one each second.
- **`open_to_current` counts the digests' bytes, and not their processing.** A phone downloads zeros, so it verifies no signature and tests no address for them, and has none of their false matches.
  A backlog is also in fewer mailboxes than a real absence's. [The manual](../docs/benchmarking.md#phones) states these limits, apart from the uploads and the processing.

## Not examined

The chunk store's replication, loss markers and budgets; the entry's admission of a boost; the digests' upgrade from a running release; the web app's send times; the presence simulation; and all timing on a member's device.
The tests of the pages and of WebSockets were only skimmed. No benchmark was run.
