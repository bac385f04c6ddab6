# Each expiry of chunks wrote a file for every six hours of the network's age

**Found by** a model that wrote none of the code, reading it for costs that grow with time.

**Symptom.** After 500 spans, or four months, the flush that followed an expiry wrote 504 tables. Expiry runs every minute.

**Cause.** The range tombstone began at the start of the chunk table, and a flush ends a file with each span. The records' expiry already avoided this.

**Fix.** Both state machines now delete through `bloblog.Log.DeleteValues`, which starts at the span of the first value.

**Test.** `chunkstate.TestFileCountOfAnExpiryIsIndependentOfTheNetworkAge`.
