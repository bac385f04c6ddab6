# Agreed time and directories

All alternatives here were judged on paper only.

## Time

The first plan was to consult a quorum of clocks only before erasing a key. That leaves a worse fault: an entry leader whose clock is 31 days ahead opens a far-future round, and round numbers only rise, so the network would stop for 31 days. A worker whose clock is behind would refuse every round as being in the future.

So no role reads the local wall clock. Each node takes the median of its control replicas' clocks, sampled by the gossip call that it makes anyway. With only two of three samples the median is undefined, and the lower one may be the wrong one, so the time moves only when a quorum lies within 1 s; otherwise it continues on the monotonic clock.

## Directories

| Option | Result |
| --- | --- |
| One directory holds keys and machines | Adding a worker would need moderation's signature, and clients would download 1,000 nodes' addresses daily. Rejected: each operator signs its own topology |
| A hash chain of numbered directories | After a rollback of moderation, it would sign a second directory with the same number. Rejected: directories are a set, identified by issue time |
| A replacement directory takes effect at a named round | A wrong or dishonest round number would void reports of messages already delivered. Rejected: a report verifies under any directory of its epoch, and each round's plan names the directory that it uses |
| Hop keys from a hash ratchet in the provisioning files | No Raft state, but a stolen file gives all future keys. Rejected: fresh random keys in the control group |
