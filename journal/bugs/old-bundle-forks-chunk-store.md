# A replaced disk forked the chunk store if its bundle listed one replica

**Found by** a model, as an independent tester.

**Symptom.** A shard had grown from one replica to three. Its first node, with an empty disk and its original bundle, then led the chunk store with no chunk, while its followers had them.

**Cause.** A store creates itself if none of its members has a marker. The node took the members from its bundle, asked only itself, and created a group with the real one's incarnation.

**Fix.** The members must be the committed voters of the shard's own, ready replica. A peer whose store was created with other voters also counts as having a marker.

**Test.** `chunkstore.TestEmptyNodeCreatesNoChunkStoreFromItsBundle`. The peer's check has none.
