# Journal

Each entry records one design decision: the problem, the options with their numbers, what failed, and the choice.
Its figures are those of its time. [docs/](../docs) describes the current system.
Each file in [bugs](bugs/README.md) records one bug: its finder, cause, fix and test.

## Protocol and privacy

| Entry | Subject |
| --- | --- |
| [franking](franking.md) | What a report proves and to whom, with no state for each message at any hop |
| [commitment-trees](commitment-trees.md) | Sharing one signature among onions without linking them |
| [onion-format](onion-format.md) | Nested HPKE instead of Sphinx, and deterministic replies |
| [dummy-hints](dummy-hints.md) | Why additive noise in index sizes leaked, and the padding that replaced it |
| [padding-level](padding-level.md) | A padding level that follows the load without showing who writes |
| [privacy-statistics](privacy-statistics.md) | Two intervals that excluded chance: sampling error, a confounded test, and the size of the real leak |
| [presence](presence.md) | The days that the entry and the exit need to link phones, and why no defence is built |
| [digests](digests.md) | The digests that replace an absence's indexes: their levels, dummies and bytes, and shorter round indexes |
| [review-live-reads](review-live-reads.md) | A model's review of live reads and the catch-up: four leaks, and their fixes |
| [time-and-directories](time-and-directories.md) | Agreed time, and directories that survive a rollback |

## Rounds

| Entry | Subject |
| --- | --- |
| [round-dataflow](round-dataflow.md) | Carrying a round as a graph of pure tasks that consumers fetch |
| [read-class](read-class.md) | Unfranked reads as a second class of the same pipeline |
| [sites](sites.md) | Running across three sites, and losing and regaining one |
| [worker-roster](worker-roster.md) | Giving a failed or slow worker's task to a spare, without a cascade |
| [late-rounds](late-rounds.md) | Opening a round after its close time instead of skipping it |
| [health-rules](health-rules.md) | Every place that judges a node slow or dead, and the governor's untested rules |
| [failover-cost](failover-cost.md) | The time that a lost site or machine costs, measured in virtual time |
| [failure-detection](failure-detection.md) | Detecting simultaneous failures in parallel, and replicas that lag |
| [slow-replica](slow-replica.md) | Moving work off a slow node, and where a failover's time goes |
| [standby-connection](standby-connection.md) | A failover without handshakes |
| [seal-timing](seal-timing.md) | Sealing once the submissions have arrived, and sharing writes |
| [entry-admission](entry-admission.md) | Receipts, true refusals, and shards that lost their log |
| [entry-overload](entry-overload.md) | A capacity controller that distinguishes overload from a failover |
| [mailbox-storage](mailbox-storage.md) | The layout of records in Pebble |
| [thirty-days](thirty-days.md) | A shard, a chunk store and moderation at full retention, and a soak |
| [live-reads-design](live-reads-design.md) | Reading new records by private information retrieval, and what a review of that design found |
| [live-reads-servers](live-reads-servers.md) | Streaming shares along the chain, what a session costs, and running out of file descriptors |
| [share-routes](share-routes.md) | Why shares were limited by pairs of machines, and spreading them over eight workers |
| [pir-kernel](pir-kernel.md) | Multiplying bit vectors by a table, in constant time |
| [live-reads-shedding](live-reads-shedding.md) | Why pacing and shedding by halves failed, the window that replaced them, and catching up |
| [live-reads-nodes](live-reads-nodes.md) | Dedicated fronts and share workers, and spreading their load |
| [live-reads-bytes](live-reads-bytes.md) | A foreground member's byte budget, and why 50 MB an hour is out of reach |
| [early-rows](early-rows.md) | Sending the rows of live reads before their round commits |
| [mailbox-resharding-and-loss](mailbox-resharding-and-loss.md) | Moving partitions while rounds commit, and losing a whole group |
| [restore-of-every-server](restore-of-every-server.md) | How clients notice a restore that no server can, and what they send again |
| [attachments](attachments.md) | Files in the client, and the size of a photo |
| [uploads](uploads.md) | The upload class, and a chunk store beside the rounds' log |
| [upload-flow-control](upload-flow-control.md) | Permits, paced fragments, failed rounds that cost nothing, cover and cancellation |

## Moderation

| Entry | Subject |
| --- | --- |
| [report-intake](report-intake.md) | Reassembling and answering reports under a flood |
| [report-priority](report-priority.md) | An anonymous budget for the queue, reopening dismissed cases, and verdicts after a rollback |
| [joins](joins.md) | Certifying 3 million members with exact use limits |
| [reported-files](reported-files.md) | Naming a reporter's copy of a file, and reading it only on request |
| [moderation-rollback](moderation-rollback.md) | Correct verdicts after a rollback or the loss of every disk |
| [suspension-deltas](suspension-deltas.md) | Publishing sanctions as deltas |
| [report-copy-routes](report-copy-routes.md) | Getting a reported file to its case |

## Replication

| Entry | Subject |
| --- | --- |
| [replica-log](replica-log.md) | The Raft log's segment files and threading |
| [replica-recovery](replica-recovery.md) | Recovering a replica whose disk may be old, before it votes |
| [replica-rejoin](replica-rejoin.md) | Catching up and rebuilding a large replica within its disk |
| [pebble-corruption](pebble-corruption.md) | Surviving damaged Pebble files |
| [disk-erasure](disk-erasure.md) | Removing deleted data from logs and Pebble files within a fixed time |
| [chunk-holdings](chunk-holdings.md) | Who holds chunks, and one list of a node's groups |

## Clients

| Entry | Subject |
| --- | --- |
| [client-channels](client-channels.md) | Hints, fragments and the outbox |
| [late-messages](late-messages.md) | Retrying through an outage, and the ways in which a sender could shorten the reporting window |
| [client-ratchet-and-store](client-ratchet-and-store.md) | The ratchet library and the encrypted store |
| [lost-state](lost-state.md) | Forked groups, a lost shard, a flood of several days, and invites after a restore |
| [restores](restores.md) | Resend requests, the profile log, and detecting a second copy |
| [client-components](client-components.md) | Splitting one type of 545 methods into layers without cycles, and what that costs |
| [client-cpu](client-cpu.md) | The CPU time and heap that a message costs its two clients |
| [contact-lifecycle](contact-lifecycle.md) | Blocks, deletions and timers that both ends agree on, and asking a group member for a chat |
| [groups](groups.md) | Agreement, removal and names in groups of 1,000 |
| [author-authentication](author-authentication.md) | Deniable proofs of a member key, to a contact and to a roster |
| [group-outcomes](group-outcomes.md) | Which posts and changes a group accepts, and finding a lost change |
| [live-reads-client](live-reads-client.md) | Which rows get a live slot, what the mix still reads, and the window against upload bytes |
| [paired-names](paired-names.md) | A first post and its author's name in one record, with separate reports |
| [sender-slots](sender-slots.md) | What the slowest hundredth of the deliveries waits for, and the order of a sender's queue |
| [floods](floods.md) | Changes, departures and requests that no flooder can delay, and approving many requests |
| [send-timing](send-timing.md) | An AUC of 0.515, the part that a shared poller explains, and a real leak through Go's millisecond timers |
| [session-timing](session-timing.md) | When a client submits, and when it fails over |
| [web-pages](web-pages.md) | Two live pages on Preact, with no build step |
| [phone-page](phone-page.md) | The join link, confusable names, the screen lock and moving a profile |
| [console-safety](console-safety.md) | Keeping the console on the right member and the right text |
| [history-projection](history-projection.md) | Computing the history from stored updates |
| [group-pins](group-pins.md) | A description and pins for new members |
| [shared-links](shared-links.md) | Links that every admin answers |
| [group-resolution](group-resolution.md) | Resolving a group's versions |
| [account-registers](account-registers.md) | Registers as the source of truth |
| [client-time](client-time.md) | One source of time in the client |
| [send-predicate](send-predicate.md) | One predicate for what may be sent |
| [retransmission](retransmission.md) | One rule for retransmission |
| [phone-schedule](phone-schedule.md) | The slot schedule of phones |
| [phone-latency](phone-latency.md) | Send to read on `low`: its stages, four schedules, and compression |
| [phone-read-capacity](phone-read-capacity.md) | More records from a phone's slots, the rest of its tail, and where its month goes |
| [phone-tail](phone-tail.md) | The slowest deliveries and opens of phones, traced, and the order of new texts and backlogs |
| [phone-slot-values](phone-slot-values.md) | Values instead of priorities for a phone's slots, and the best schedule for the same slots |
| [busy-meetings](busy-meetings.md) | Sharing 12 posts a second between live reads and pages |
| [web-transport](web-transport.md) | The browser's transport and store |
| [web-updates](web-updates.md) | Opening the web app offline, updating it, and resuming |
| [web-send-timing](web-send-timing.md) | Send times in a browser, with a small second worker |
| [web-app-cost](web-app-cost.md) | The web app's download, memory and idle CPU |
| [client-suspected-faults](client-suspected-faults.md) | Suspected faults of the client |
| [client-packages](client-packages.md) | Turning the components into packages, with the API and the stored keys unchanged |
| [group-finality](group-finality.md) | Why a lost change keeps its place for one day, and why no rule is right in both cases |
| [newest-first](newest-first.md) | Reading a backlog from its newest page, in waves, without probing groups |
| [order-after-a-restore](order-after-a-restore.md) | Ordering a restored copy's writes by their origin, and not by the wall clock |
| [read-horizon](read-horizon.md) | One oldest unread round for notices, holds and "caught up" |
| [shown-texts](shown-texts.md) | Naming the disappearing texts that were shown, in place of a high-water mark |
| [unsent-work-and-moves](unsent-work-and-moves.md) | One list of unsent work, and a move that stops all writes |
| [log-coverage](log-coverage.md) | How a restore knows that the profile log is whole |
| [group-exclusion](group-exclusion.md) | Who may not return to a group |
| [action-agreement](action-agreement.md) | Agreement on actions, timers and order |
| [expiring-state](expiring-state.md) | Renewing and requesting state that expires from the mailboxes |
| [send-dialogs](send-dialogs.md) | Sending only what the member saw |

## Performance

| Entry | Subject |
| --- | --- |
| [curve-kernels](curve-kernels.md) | Vectorized X25519 and Ed25519 |
| [signature-kernels](signature-kernels.md) | A signature per onion, cached verification tables, and the MAC trailer as a reference |
| [avx2-kernels](avx2-kernels.md) | Cryptography on machines without AVX-512 |
| [symmetric-kernels](symmetric-kernels.md) | SHA-256 and AES for single-use keys |
| [round-throughput](round-throughput.md) | Stripes, submission timing, and what still limits one machine |
| [mix-data-path](mix-data-path.md) | Bulk connections, page faults, slices and early bindings |
| [forward-pass](forward-pass.md) | A round's roofline, early requests, socket options, and two collapses |
| [hop-tails](hop-tails.md) | Which part of a hop's time is ours: a binding that was not early, and what bounds a worker of two cores |
| [entry-link](entry-link.md) | What a member connection costs the entry, and why the kernel sets the limit |
| [member-cost](member-cost.md) | The CPU and packet budget of a member, one write a round, and which runtime tuning still pays |
| [resident-heap](resident-heap.md) | Page faults, huge pages and the host's speed |
| [saturated-machine](saturated-machine.md) | Sharded pollers, delayed replies and the limits of one machine |
| [one-machine](one-machine.md) | What live reads gain and cost at 12,500 and 25,000 members, and the figures before them |
| [three-versions](three-versions.md) | The first version, the first release and the current code, timed alternately; busy conversations; CPU without live reads |
| [superseded-figures](superseded-figures.md) | Fault, failover, overload and throughput runs from before live reads, with their methods |
| [slot-schedule](slot-schedule.md) | Why slot queueing sets the p99, the parameters that trade it for bytes, and the verdict's tail |
| [catch-up](catch-up.md) | The credit of a returning member, the daily slot budget, Data saver, and a full mailbox disk |
| [cost-of-the-fixes](cost-of-the-fixes.md) | What the fixes since the second release cost on the main path |
| [server-cost](server-cost.md) | The servers' CPU time with traffic classes: the rooflines, and each change's gain |

## Operations and testing

| Entry | Subject |
| --- | --- |
| [provisioning](provisioning.md) | Creating and changing a network with no shared secret |
| [local-processes](local-processes.md) | Supervising the nodes of a local network |
| [load-generator](load-generator.md) | Running tens of thousands of real clients, and recording their history |
| [real-machines](real-machines.md) | What broke on up to 1,000 machines, and what limits throughput there |
| [quarter-burst](quarter-burst.md) | The first runs of live reads on 108 machines, and why they missed the target |
| [live-burst](live-burst.md) | The layouts that led to a p99 of 2.52 s at the full burst; sites, scaling and overload |
| [alert](alert.md) | 100,000 phones on 336 cores: a collapse, where the time goes, and failures at the peak |
| [alert-critical-path](alert-critical-path.md) | Thirteen changes of the alert's timing, alternated within one run, and what each gains |
| [alert-limits](alert-limits.md) | The alert before and after, with lost sites, starved machines and twice the load |
| [starved-cores](starved-cores.md) | Cores that are withheld and then return, on one machine |
| [site-recovery](site-recovery.md) | Why deliveries were low for 15 s after the loss of a site, and the order of rounds after a failover |
| [late-shard](late-shard.md) | Slow entry replicas, why a round waits for each shard of its plan, and when a plan omits one |
| [overload-signal](overload-signal.md) | One load signal for the governor and the lanes, its model, and why the overload benchmark never recovered |
| [where-time-goes](where-time-goes.md) | Each phase of a round against its limit, on one machine |
| [full-burst](full-burst.md) | Carrying 8,000 messages/s on 360 machines, and why the p99 is 4 s |
| [round-simulation](round-simulation.md) | Seeded simulation of a round across operators |
| [fault-testing](fault-testing.md) | Checking the promises in real processes, under load and faults |
| [test-networks](test-networks.md) | What a test network costs on 2 cores and under the race detector |
| [chance-failures](chance-failures.md) | Which tests can fail by chance, how often each was repeated, and CI's limits of time |
| [ported-checks](ported-checks.md) | Checks whose process-level schedules no longer apply |
| [input-audit](input-audit.md) | A model's review of the servers' inputs, and fuzzing their sequences |

## Reviews

Language models that wrote none of the code made these. None is an audit.

| Entry | Subject |
| --- | --- |
| [review-cryptography](review-cryptography.md) | The cryptographic code, against the formats and the invariants |
| [review-forgery](review-forgery.md) | Forged identities and ignored reports, as each dishonest role |
| [review-group-resolution](review-group-resolution.md) | A model's attempts to make a removed member read, or an admin rewrite the past |
| [review-libraries](review-libraries.md) | What the code assumes about its libraries |
| [review-pairs-and-subgroups](review-pairs-and-subgroups.md) | Paired names, subgroups and posts ahead of a backlog, and what new seeds of the model found |
| [review-design](review-design.md) | Structure, duplicated logic, names and documentation |
| [review-rosters-and-fronts](review-rosters-and-fronts.md) | Worker rosters, dedicated fronts, late rounds, and the tests that changed with them |
| [model-checker](model-checker.md) | What members see, against a model and against workloads with their actions |
| [final-check](final-check.md) | Each promise, against new fault runs and the command line |
| [upgrade-rehearsal](upgrade-rehearsal.md) | The order of an upgrade, and what mixed replicas and mixed clients do |
| [review-phone-protocol](review-phone-protocol.md) | A model's review of digests, newest-first reads and uploads: four faults, and the changed tests |
