# A `hush read` whose output fails starts the timer

**Found by** a model that wrote none of the code, testing direct chats.

**How it showed.** Through `hush run`, a text disappeared without being printed.

**Cause.** The running client buffered the output, and marked the texts first.

**Fix.** It waits for the caller to acknowledge the output.

**Cost.** One round trip on the local socket.

**Test.** `TestFlushOutputFailsUnlessTheCallerHasWritten`.
