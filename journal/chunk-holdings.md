# Who holds chunks, and one list of a node's groups

## The problem

The chunk store was added beside a node's other Raft groups: with its own `replica.Host`, its own gRPC service name, and outside `role.ListGroups`. Each tool that walks a node's groups then needed a second path, and several had none.
Its losses had the same shape. The evidence was a marker file on the records' disk, the announcement rode on a staged round, and control knew the holders only from memory.
A model, as an independent tester, found five faults of these kinds with documented procedures. Four lost delivered files, and most broke an assumption of the form "if this is lost, then so is that, which announces it".

## One list

| Option | Result |
| --- | --- |
| Add the store to each path that lacked it | Rejected: readiness, departures, the incarnation check, `cluster rebootstrap` and the diagnosis would each get a patch, and the next tool would miss it again |
| Make a store's failure restart its node, like any group's | Rejected: a bad chunk disk would stop texts |
| One Host, with an isolated group whose failure goes to its owner | **Chosen.** `ListGroups`, `ParseGroup` and `Host.Statuses` have the store. `role.ReplicaOwner` and the second service are gone |

The outlier detector omits isolated groups, so that a slow chunk disk moves no other work.

A node is now unready while its store is. The earlier rule, that the store never affects readiness, contradicted `/readyz` and let a rolling restart continue past a store without a spare.
We considered counting a failed store as ready and a recovering one as not. A corrupt store is both in turn, so the status would have flapped.

## The record at control

Only the last option was built.

| Option | What it misses |
| --- | --- |
| Keep the markers, and let a draining shard report losses | Markers that are lost or rolled back with their store. A marker is also up to a second behind |
| Announce all rounds with every accepted loss of records | Each rollback would spend every sender's upload budget on 32 days of files. It also misses a shard without addresses, which may never halt |
| A record at control, merged by maxima | Counts fall after a loss, so each needs a reset rule, and a late "empty" could overtake "holds" |
| A record at control, replaced by compare-and-swap after the store has checked it | **Chosen** |

The store waits for the record before it acknowledges chunks, so the record is never behind an acknowledgement.

One case remained. Control and the new owner often share nodes, and can be rolled back together to before a handover whose source is intact and empty. Both records then match their stores.
So a source asks control to record a serial before each removal. A source whose serial is ahead of its record shows that rollback, and control announces all rounds. That over-announces if only control was rolled back during a drain.

After a restore, a removed shard can hold the only copy of chunks. We could have announced a loss and continued. Instead no round commits until the shard is listed again, as for its addresses:
an announcement cannot bring back the files of senders who have left, and downloads would be told "absent" meanwhile.

## Cost

- Each upload round and each step of a handover waits for one read barrier of the store and one commit of control. Uploads already stopped without control.
- Each store replica makes one call with two read barriers in each second. It commits nothing unless the record changes.
- The mailbox groups have version 5 and the chunk store version 2, so the tier is upgraded by stopping all of its nodes, as before.
- An earlier release's handover left no record and no serial. So [a restore from during it](bugs/restore-of-an-earlier-releases-handover.md) announces the chunks of all rounds.
