# A replaced disk forks the chunk store of a shard that once had one replica (open)

**Found by** a model, as an independent tester, on real processes.

**Steps.** Create a network with `--control-replicas 1`. Add two nodes to the mailbox tier's `control` and to shard 1, and wait until every group has three ready, scrubbed voters. Send three files.
Empty the first node's `data_dir`, and start it with its original bundle. Pause the other nodes for its first 0.4 s, so that it starts before their gossip arrives.

**Symptom.** The node leads `shard-1/chunks` with 0 chunks, and its peers follow it with 12. All three are ready and scrubbed, and name no problem. The store then does not recover from the replacement of a second disk.
The fork showed in every run with the pause, and in one of three without it. In that one, a delivered file got "the servers do not have the file" for 45 s. With a current bundle, the node is rebuilt.

**Cause.** `Store.bootstrapIfNew` asks the replicas of the node's current topology for a marker. On an empty disk that topology is the bundle's, which lists only the node itself.
It bootstraps with the first incarnation and the first member list, so its peers do not tell the new log from theirs.

**Test.** `chunkstore.TestEmptyNodeCreatesNoChunkStoreFromItsBundle` is expected to fail.
