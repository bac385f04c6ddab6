# One fetch request could exhaust a neighboring hop's memory

**Found by** a model, in an audit of each service's checks after [a member crashed the mailbox tier](empty-submissions-crash-mailbox-control.md).

**Symptom.** One request for the replies of a read round with 300 partitions took an in-process network to 4.5 GB. The plan allowed 1,024, which is 12 times the fetches.

**Cause.** A hop makes P² fetches, each with a copy of the plan. Only the entry kept P within 8 tasks for each worker, and nothing bounded a plan's size. Mailbox control also stored any plan, in any number.

**Fix.** Each hop checks P and the lanes against its own topology. A plan has at most 256 KiB. Mailbox control validates each plan, and holds at most 64 pending.
A round can abort while a hop has just lost most of its workers and the entry has the earlier topology.

**Tests.** `inputfuzz.TestHopRefusesAPlanBeyondItsSize` and `mailbox.TestControlOpensNoOversizedPlan`.
