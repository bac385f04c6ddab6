# The alert's critical path

## Questions

| Question | Smallest network that answers it |
| --- | --- |
| What does each change of the seal, the send lead, the classes' priority, the spares and the second wave gain by itself? | The full size. The seal waits for the last of 8 shards, and the classes compete for a worker's own two cores and link. Processes on one machine share both |
| Does the final build meet the targets with a lost site, a restart of every server, and a tenth of the CPU time withheld? What does twice the load do? | The full size, with the fourth release on the same machines |
