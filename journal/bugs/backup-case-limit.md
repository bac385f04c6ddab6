# A key backup rebuilt at most 3,000 cases

**Found by** the model that wrote [the earlier fix](rotated-backup-loses-case.md), as its limit.

**Symptom.** With over 3,000 unresolved cases whose keys were erased, `export-keys` silently omitted the rest.

**Cause.** The import was one console request, of at most 256 KiB.

**Fix.** The export names every such case. The import sends batches of 2,000, which the state stages. The last one adds them all together with the ratchets, or fails if one is missing. Adding the ratchets first would let the restarted intake pass reports whose senders had not arrived. The export stays one response, since pages could straddle an erasure.

**Cost.** About 70 bytes a case in the response, which fails at gRPC's 2 GiB: four years of reports without one closure. The batches of an interrupted import stay for about a day. The file's format is unchanged.

**Test.** `state.TestBackupNamesEveryUnresolvedCase`, `state.TestImportNeedsEveryBatch`, and `moderation.TestBackupFromAfterTheErasureRebuildsAnUnresolvedCase`, which now imports 5,001 senders.
