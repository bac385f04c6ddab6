# A listed node could exhaust another's memory with large requests

**Found by** a model that [reviewed the use of libraries](../review-libraries.md).

**Symptom.** A server held any number of concurrent requests of up to 64 MiB. A bulk frame's 5-byte header sufficed to allocate one.

**Cause.** Only single messages had a limit.

**Fix.** Each calling operator has 128 MiB for its unfinished bulk requests of over 64 KiB, and as much for its gRPC requests. A further bulk request is refused unallocated.
gRPC has no hook before it buffers a message, so the connection counts each call's DATA frames, and closes at the limit. A call's headers are limited to 16 KiB.

**Connections and calls** were first left without a limit, although each holds buffers. Each node and each operator now has one for its connections, its calls and its replication streams.
The honest maximum is computed, not measured: a node keeps 64 idle connections to another, and uses a few for each stage of three rounds. The limit is 1,024.

**Replication streams** were then bounded only by count, which allowed 512 times a window of 8 MiB and a message of 64 MiB. Their bytes are now charged until the handler has received them, to a third budget of 384 MiB.
That is above what flow control lets honest peers send to three stalled groups, so overload closes no connection.

**Cost.** A node that exhausts the limit also fails its own operator's other calls to that server. Speed was not measured.

**Test.** `internal/net/transport/request_memory_test.go`. `caller_limits_test.go` has the connections and calls.
