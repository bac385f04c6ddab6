# A command that goes through `hush run` ignores `--timeout`

**Found by** a model that wrote none of the code, testing direct chats.

**How it showed.** It hung while the running client was stopped or had 64 commands.

**Cause.** Only the running client applied the timeout, once the command had started.

**Fix.** The caller gives up 3 s after the timeout, and a command whose caller has left while it waited does not start.

**Cost.** A forwarded local operation that outlasts `--timeout` now fails.

**Test.** `TestForwardedCommandTimesOutIfTheAgentIsStopped`.
