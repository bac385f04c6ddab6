# A mistaken `partition_count` stalled the network after its reversal

**Found by** a model that wrote none of the code, testing the operator's tools. It published 1,024 on a network with three workers in each hop.

**Cause.** A hop has P² streams. With 100 partitions, a node grew to 950 MB within 15 s, and rounds resumed 16 s after the reversal. With 1,024 that is about a hundred times as much, so we did not repeat that run before the fix. One operator's setting could thus exhaust the others' machines.

**Fix.** A plan has at most 8 tasks for each worker of the smallest hop. `hush_entry_partitions` shows the count in use. With 1,024 published, the largest node now has 156 MB, and rounds commit at once after the reversal.

**Cost.** A larger `partition_count` has no effect.

**Test.** `TestPartitionCountIsLimitedByTheWorkers` in `internal/dataflow`.
