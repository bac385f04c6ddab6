# Review of the cryptographic code

Three language models that wrote none of the code read it in turn, against the format pages and the invariants. **This is not an audit.**

The first read `onion`, `franking`, `client`, the kernels and their generator, and the mix, task graph, transport, directory, report,
invite, member link, session, moderation and mailbox shard code. It did not read the generated assembly or the entry's admission
code, and read libsignal only where hostile input could cause a panic. Constant time was judged from the source, not measured.

The second read the first one's fixes, the entry's listener, join and admission code, the console's authorization, the pages' local
APIs (not their JavaScript) and the command agent. Nobody else has reviewed its own fixes, 9 to 19, or the later 20 and 21.
The third has [its own section](#third-review-after-the-speed-work).

## Fixed findings

Each test fails without its fix. No finding was in a primitive: all were in how correct parts were combined.

| # | Severity | Finding | Fix | Test |
| --- | --- | --- | --- | --- |
| 1 | High | The exit built its trees from writes only, to save CPU. A sender can read its own leaf index. So an entry that mixes one member's onions with its own writes counts that member's writes exactly, in one round, whatever the dummy hints | The exit commits to every input | `TestExitCommitmentIsIndependentOfOtherOperations` |
| 2 | High | An admin who approved a request franked the group's name, which another admin could have chosen. A report of that text was `verified` against the approver | A client franks only text that its member typed. The name's author repeats it for new members | `TestAdminDoesNotFrankAnotherAdminsGroupName` |
| 3 | Medium | Each Shuffle manifest counted its own duplicates. The previous hop could copy an onion, and the next hop read off its output partition: an anonymity set P times smaller | The counts have masks that sum to zero | `TestManifestsDoNotLocateDuplicates` |
| 4 | Medium | A reporter could first write another record to the report's address. Every fragment was then acknowledged and none streamed: a false proof of being ignored | The mailbox signs only the first `count` records | `TestRoundsAcrossOperators` |
| 5 | Medium | Moderation could sign any due round, so an ignored case never became `overdue` | The due round follows from the report's round, which cannot be in the future | `TestModerationCannotPostponeTheDueDate` |
| 6 | Medium | A hop that kept replacing its keys caused unlimited directories. Every party retains them, and each forged report is checked under all | At most 32 in an epoch | `TestHopCannotCauseUnlimitedDirectories` |
| 7 | Low | A proof could pair timely acknowledgements with the `expired` answer to a late resend, or hold fragments that were never stored at the same time | Both are refused | `TestReporterCannotProveAFalseAccusation` |
| 8 | Low | A low-order moderation key stopped exactly the clients that had a report to send | The report waits for the next directory | `TestInvalidModerationKeyDoesNotStopAReporter` |
| 9 | High | The entry could withhold an epoch's second directory. The recipient discarded that directory's messages, and their senders saw `delivered` | A signed index holds its directory's hash. The session refuses it without that directory, and a record waits for its round's index | `TestRecordWaitsForAWithheldDirectory`, `TestIndexesAreContiguous` |
| 10 | Medium | Moderation alone chose the bucket width, and could make members reveal 16 bits of their bucket values | Each hop signs a maximum with its keys, and the least applies | `TestOneHopBoundsBucketBits` |
| 11 | High | The entry and moderation could give each member a directory with its own moderation key, and so identify every reporter without disturbing service | Each onion layer binds the directory's hash. An incomplete report is sealed again when the directory changes | `TestOnionUnderAnEquivocatedDirectoryIsDropped`, `TestReportIsSealedUnderTheDirectoryOfItsRounds` |
| 12 | Medium | A member's slots were adjacent in the entry's trees, so equal roots in two trailers suggested one sender | A sealed lane is sorted by the onions' random first bytes. Of 1,024 members with two slots, 6 have both in one tree; before, all did | `TestSlotsOfOneMemberShareATreeOnlyByChance` |
| 13 | High | One host without an invite could hold all 8,192 connections before `Hello`, and exclude every member | A full table replaces connections of sources that have more | `TestOneSourceCannotExcludeOthers` |
| 14 | Medium | An empty `JoinRequest` returned 64 days of directories, 320 KB: by calculation, 2.6 GB of write buffers for 8,192 peers that do not read | It returns no past epoch | `TestJoinGetsNoPastDirectory` |
| 15 | Medium | A replaced connection stayed open for 30 s, outside the member's limit, if its peer did not read | It closes after 500 ms | `TestReplacedConnectionClosesAlthoughItsPeerDoesNotRead` |
| 16 | Medium | A refused connection, such as a suspended member's, counted against neither the anonymous limit nor the member's | It stays anonymous until it closes | `TestRefusedMemberStaysAnonymous` |
| 17 | Low | Early submissions outlived their connection, so one member could fill the admission buffer by reconnecting | Their wait ends with the connection | `TestClosedConnectionHoldsNoEarlySubmission` |
| 18 | Medium | A console call was identified by a nonce that the caller chose. By repeating one, a moderator learned a report's sender, and the administrator exported keys, with no audit entry | The identifier also covers the method and the request | `TestServices/RepeatedNonceCannotAvoidTheAuditLog` |
| 19 | Low | The agent kept the mode of an existing socket directory, its only access control | It sets mode 0700 at each start | `TestExistingSocketDirectoryBecomesPrivate` |
| 20 | Low | A moderator could infer the number and time of cases about themselves from totals, the intake chart, audit sequence numbers and audit page tokens | Each is computed for its viewer | `TestResponsesAreIndependentOfCasesAboutTheViewer` |
| 21 | Low | One host could hold all 512 of the console's connections | The table of fix 13, now in `internal/connlimit` | `TestOneSourceCannotExcludeModerators` |

The second review found no defect in fixes 1 to 8, by reading. With fix 6, a hop that uses up an epoch's directories also blocks
another hop's new keys until the next epoch; any hop can deny service anyway. The wait that the first review added to `end_to_end.txtar`
is as strict as the check that it replaced: without a passphrase, only the running client can answer, and nothing ordered its start.

The documents also differed from the code. Hops keep directories for 64 days and keep no decisions. "What each party keeps" omitted
the reporter, the suspension list, sealed reports and cases. The exit does not drop duplicates. Removing a node from a topology
does not stop one that is compromised. `protocol.md` linked to only one other format page. All are corrected.

### Options, judged on paper

- Finding 1: padding the exit's trees with a random number of leaves would only make the leak statistical. Committing to every
  input costs the exit what it costs each other hop.
- Finding 2: a content kind for a relayed name would let an admin display text that is reportable against nobody. Franking the name
  that the admin saw when making the link still depends on the admin having read it. The chosen fix has a cost: once the name's
  author has left, new members see no name until an admin renames the group.
- Finding 3: omitting duplicates from the manifests would end the accounting of every onion. A total for the hop would need a second exchange.
- Finding 4: signing the record's index would also work, but changes the acknowledgement and the reply.
- Finding 9: a serial in each record would enlarge every reply and stored record, and moderation can issue one serial twice. Retaining
  every record that fails verification would let any sender block a channel. The hash costs 34 bytes for each index. In the background,
  a group's record can now wait up to 32 rounds for its index.
- Finding 10: a bound in the genesis cannot grow with the network. With the minimum, one hop that understates the count enlarges every index.
- Finding 11: the first review left this unfixed, because isolation identifies a reporter too. But isolation refuses service to many
  members for each report, and equivocation cost nothing. Binding the onions alone is not enough: the client kept fragments sealed
  under the private directory, and sent them once it had the public one.
- Finding 12: the first review took this for the cost of `commitment_batch`. The cause was the order: hops 2 to 5 already receive a
  random one. A keyed permutation would need a secret on each shard replica, and the onions' bytes are as hidden from recipients.
  The first version also hid the order of arrival from `hush-bench privacy`, whose timing analysis then could not have failed. It now reads `ArrivalOrderPart`.
- Finding 13: a fixed limit for each source would refuse a NAT after a failover, even on an idle replica. Finding the largest source
  needs a heap. One random sample finds it almost always when it holds most of the table.
- Finding 20: a stored chart for each sender would add a read and a write to every verified report, and keep senders' names longer than
  their cases need. Subtracting the viewer's cases from the stored chart misses repeated reports. So the chart of a moderator who is a
  member is counted from the cases, at the cost of reading those in its period.

## Findings that remain

These follow from reasoning and have no test. `docs/threat-model.md` states them.

| Finding | What it needs and reveals | State |
| --- | --- | --- |
| The entry and moderation identify a reporter by isolation or intersection | Moderation knows the round that completed a report, and the entry knows and chooses who submitted in it. Withholding the verdict causes resends, and each can halve the candidates: 14 for 16,000 members | Inherent. Resends are linkable by their content, and without them a lost report stays lost |
| The entry and a link's holder test whether a member wrote to the link | The holder reads each request's round, so one isolated round decides. A group's member needs no test: the roster has the member keys | Inherent. The first review expected noise from the middle hops to stop both, but noise holds no genuine report and writes to no secret address |

## Checks without a finding

- Limb bounds, digit recoding, zero handling in the shared inversion, and the counter carry were traced by reading. Each lane verifies
  its own ZIP 215 equation, and the entry and moderation share one validity function.
- The kernel, onion and franking tests pass with `-tags purego`, and with `GODEBUG=cpu.avx512f=off` (both with `-short`).
- 23 fuzz targets of the report, onion, link, directory and related parsers ran for 20 s each on 2 workers, before the fixes, with no failure.
- 1,000,031 mutated and forged reports were all rejected. That test runs 10,000 on fewer than 8 cores.
- A suspension closed the member's connections on all three replicas in 22 ms and 11 ms, on two shards with the real roles
  (`TestSuspensionReachesEveryShardWithinThreeRounds`, added here).
- The existing tests can fail. Each of these changes broke at least one: removing the tag check, the hop signature check, the sender
  binding check, the member signature check or the weak key check; moving the expiry by one round; shortening directory retention.

## Third review: after the speed work

A third model read the changes from 3b36e2e to 37b1c11 in the kernels and their generator, `onion`, `franking`, signed documents,
joins, revocations, report intake, hints and padding, the mix's shuffle and bindings, bulk calls' authorization, and the session,
with its later slot allowance. It did not read the generated assembly, and judged constant time from the source. Nobody has reviewed its fixes.
Each test fails without its fix.

| # | Severity | Finding | Fix | Test |
| --- | --- | --- | --- | --- |
| 22 | High | An invite's four addresses derived from its secret, and a member's key follows the join from the same IP address. With 108 replicas, two members of one invite joined at the same replica 27 times as often as two others (calculated). An entry that had seen a code could exclude 96% of the other members | Every invite lists the same addresses | `TestAddressesAreIndependentOfTheInvite` |
| 23 | Medium | Reports and joins shared the key cache. A join request needs no invite and can name any key, and a cached key took 24 µs where another took 65. So timing showed whose messages had been reported. The difference was measured in the function, not over a network | `Verify` has no cache. `VerifyCached` serves operators' keys, and members' keys only at the entry, after `Hello` | `TestReportsAndJoinsCacheNoMemberKey` |
| 24 | Low | With 4 hints a round and 8 slots, ordinals still followed the slot index. Equal hints at one address told the exit how many other flows the writer had, and delayed the reader | Each channel counts its own ordinals, from a random one | `TestHintsAreIndependentOfOtherFlows` |
| 25 | Low | A copy of a prepared `onion.Request` could seal a second onion under the same AES-GCM keys and nonces. No caller made one | Copies share the contexts, so the second call panics | `TestPreparedRequestSealsOnlyOnce` |

### Options, judged on paper

- Finding 22: a client could fetch the topology and then join at a random replica, but its first connection would leak the same.
  Listing every replica makes a code too long. The fix sends a process's first join to one of four replicas, at 1.3 ms of CPU each.
  An invite from before a change of those addresses still shows its age.
- Finding 23: separate caches for joins and reports would leave a report's own time dependent on its sender. Without a cache, a repeated
  sender costs about 7 µs more in a batch, and moderation no longer holds 135 MB of tables for keys that it sees once.

### Checks without a finding

- The AVX2 carry chains and lookup, the Barrett reduction, the nonce derivation, the comb and the lanes' hash inputs were traced by reading.
  Every vector kernel ends in `VZEROUPPER`, and its gate covers the features that it requires. `go generate` reproduces all seven files.
  The kernel, onion and franking tests pass with AVX-512 off, with AVX2 off too, and with `-tags purego` (all with `-short`).
- A cached table is immutable and depends only on the key's exact bytes, so nobody can poison it. Eviction costs only time.
- Each lane checks its own equation, so one report cannot change another's verdict. A property test in `internal/moderation` mixes every kind.
- ZIP 215 lets only a document's signer make a second valid signature, and a directory's identity is the hash of its payload. The genesis accepts an
  identity key of small order, for which anyone can sign. That equals an operator publishing its key, and `crypto/ed25519` had the same weakness.
- A draft's round and directory are fixed before its keys are prepared, and both are in HPKE's `info`. Each preparation draws new cover seeds.
- `index_delay_ms` follows from the next planned send and the round trip. Neither depends on the fill.

| Measurement, after the fixes | Samples | AUC |
| --- | --- | --- |
| Real and cover submissions, by order of arrival (`hush-bench privacy`, two runs) | 5,494 and 1,348 | 0.506 and 0.526, each within its interval |
| The same, by lateness: one session on 2 reserved cores, with an fsync in each real fill, 60 ms rounds and the tests' fake entry (7 runs, uncommitted test) | 4,325 | 0.493; runs from 0.448 to 0.539 |
| The same, by the gap from the previous arrival modulo 1 ms (6 runs) | 3,707 | 0.513; runs from 0.492 to 0.536 |
| A repeated sender and single senders, by verification time at the console (two runs) | 400 and 2,000 | 0.591 (0.534 to 0.648) and 0.508 (0.483 to 0.533) |

A wrong guess: Go's idle timers fire whole milliseconds after the last wake-up, so an fsync was expected to shift a real submission's phase.
The second and third rows show no such shift. The 0.591 did not recur with five times the samples, and reading found no step that depends on the sender.

### What remains

- A report takes its reporter's only slot in every other round. If that member is reading one mailbox in every round, the exit sees the reads
  pause in the rounds of the fragments. Reports displaced other work before too. Only a slot reserved in every client would hide it.
- A channel's fifth write in one round repeats an ordinal. That needs a catch-up or a boost, which the exit can already infer from the write count.
