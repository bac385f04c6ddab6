# Review of the cryptographic code

A language model that wrote none of the code read it against the format pages and the invariants. **This is not an audit.**

It read `onion`, `franking`, `client`, the kernels and their generator, and the mix, task graph, transport, directory, report,
invite, member link, session, moderation and mailbox shard code. It did not read the generated assembly or the entry's admission
code, and read libsignal only where hostile input could cause a panic. Constant time was judged from the source, not measured.

## Fixed findings

Each test failed before its fix. No finding was in a primitive: all were in how correct parts were combined.

| # | Severity | Finding | Fix | Test |
| --- | --- | --- | --- | --- |
| 1 | High | The exit built its trees from writes only, to save CPU. A sender can read its own leaf index. So an entry that mixes one member's onions with its own writes counts that member's writes exactly, in one round, whatever the dummy hints | The exit commits to every input | `TestExitCommitmentIsIndependentOfOtherOperations` |
| 2 | High | An admin who approved a request franked the group's name, which another admin could have chosen. A report of that text was `verified` against the approver | A client franks only text that its member typed. The name's author repeats it for new members | `TestAdminDoesNotFrankAnotherAdminsGroupName` |
| 3 | Medium | Each Shuffle manifest counted its own duplicates. The previous hop could copy an onion, and the next hop read off its output partition: an anonymity set P times smaller | The counts have masks that sum to zero | `TestManifestsDoNotLocateDuplicates` |
| 4 | Medium | A reporter could first write another record to the report's address. Every fragment was then acknowledged and none streamed: a false proof of being ignored | The mailbox signs only the first `count` records | The mailbox's `TestSimulation` |
| 5 | Medium | Moderation could sign any due round, so an ignored case never became `overdue` | The due round follows from the report's round, which cannot be in the future | `TestModerationCannotPostponeTheDueDate` |
| 6 | Medium | A hop that kept replacing its keys caused unlimited directories. Every party retains them, and each forged report is checked under all | At most 32 in an epoch | `TestHopCannotCauseUnlimitedDirectories` |
| 7 | Low | A proof could pair timely acknowledgements with the `expired` answer to a late resend, or hold fragments that were never stored at the same time | Both are refused | `TestReporterCannotProveAFalseAccusation` |
| 8 | Low | A low-order moderation key stopped exactly the clients that had a report to send | The report waits for the next directory | `TestInvalidModerationKeyDoesNotStopAReporter` |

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

## Findings that remain

These were found by reasoning, have no test, and are stated in `docs/threat-model.md`.

| Finding | Why it is not fixed |
| --- | --- |
| The entry and moderation together can identify a reporter, by a directory with a moderation key for one member | Binding the directory into each onion would stop that, but they can also isolate the member's onions and see whether a report arrives. That needs noise from the middle hops |
| The entry and a holder of a link or group key can test whether an isolated member wrote there | The same cause |
| Moderation can overstate the member count, so that buckets are too small | Nobody else can count members |
| An entry can withhold an epoch's second directory, and the recipient silently discards that directory's messages | A hop can deny service anyway, but this way is silent. The fix is a directory serial in each record of a reply |
| Two reports from one round show whether their messages shared a commitment tree | It is the cost of `commitment_batch` above 1 |

## Checks without a finding

- Limb bounds, digit recoding, zero handling in the shared inversion, and the counter carry were traced by hand. Each lane verifies
  its own ZIP 215 equation, and the entry and moderation share one validity function.
- The kernel, onion and franking tests pass with `-tags purego`, and with `GODEBUG=cpu.avx512f=off` (both with `-short`).
- 23 fuzz targets of the report, onion, link, directory and related parsers ran for 20 s each on 2 workers, before the fixes, with no failure.
- 1,000,031 mutated and forged reports were all rejected. That test runs 10,000 on fewer than 8 cores.
- A suspension closed the member's connections on all three replicas in 22 ms and 11 ms, on two shards with the real roles
  (`TestSuspensionReachesEveryShardWithinThreeRounds`, added here).
- The existing tests can fail. Each of these changes broke at least one: removing the tag check, the hop signature check, the sender
  binding check, the member signature check or the weak key check; moving the expiry by one round; shortening directory retention.
