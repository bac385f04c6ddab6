# A killed `cluster restart` or `cluster start --bootstrap` failed when it was repeated

**Found by** a model that wrote none of the code, killing the operator's commands.

**Symptom.** `restart` said that a node was down. `start --bootstrap` said that a directory already held a replica, although other nodes had no state yet.

**Cause.** Neither command could tell its own unfinished work from a failed node or an existing network.

**Fix.** Each records in `run/` the nodes that it is working on. `restart` first starts such a node, and still refuses to continue while any other is down. `start --bootstrap` accepts the state that it wrote, until it has succeeded once.

**Cost.** None.

**Test.** The three tests of `localcluster/killed_command_unix_test.go`, which kill the command, and failed before the fix.
