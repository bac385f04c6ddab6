# A listed node could exhaust another's memory with large requests

**Found by** a model that [reviewed the use of libraries](../review-libraries.md).

**Symptom.** A server held any number of concurrent requests of up to 64 MiB. A bulk frame's 5-byte header sufficed to allocate one.

**Cause.** Only single messages had a limit.

**Fix.** Each calling operator has 128 MiB for its unfinished bulk requests of over 64 KiB, and as much for its gRPC requests. A further bulk request is refused unallocated.
gRPC has no hook before it buffers a message, so the connection counts each call's DATA frames, and closes at the limit. A call's headers are limited to 16 KiB.

**Left.** The number of a listed node's connections has no limit, and each has buffers and small requests. Nor are replication streams counted, which only the node's own operator can open. No fix was tried: a limit needs the honest maximum of a large network, which is not measured.

**Cost.** A node that exhausts the limit also fails its own operator's other calls to that server. Speed was not measured.

**Test.** `internal/net/transport/request_memory_test.go`. `TestConnectionMemoryOfOneListedNodeIsBounded` is an expected failure.
