# The audit of the servers' inputs

Two empty frames from one member [crashed the mailbox tier](bugs/empty-submissions-crash-mailbox-control.md). Every parser had a fuzz target, and none found it: the bug needed a sequence, and a wrong argument that one service passed to another.

## What was done

| Method | Result |
| --- | --- |
| Reading the handlers of members' frames, of calls between operators, and of their responses, for arithmetic on rounds, indexes and counts | No second panic. [A plan's partition count](bugs/plan-exhausts-a-workers-memory.md) and [the size of retained documents](bugs/retained-documents-had-no-size-limit.md) had no limit at their receivers |
| `internal/node/inputfuzz`: sequences of frames with valid onions and boundary values, and every call that one operator may make to another | No further crash, in over 100,000 sequences |
| A temporary build that mutated real responses, signed documents, elements and topologies in transit, about 70 runs of 15 s | Two panics, both fixed: a front divided by zero for a plan without partitions from its own control group, and moderation's state machine converted a short key of a page that moderation itself had signed. Neither input can come from a member or another operator |

The fuzz targets ask the nodes which calls they permit, so they cover a new service without an edit. They run sequences in the background, because an input takes effect rounds later. A crash may therefore belong to an earlier input than the one that is saved: use its stack.

The third method is not committed. It needs hooks in the encoders, and most mutations stop the rounds, so each run needs a new network. Rare messages got only a few mutations.

## A panic in a handler

A caller repeats a failed call on each replica, so one missing check ends a whole group. A deployed node therefore turns the panic of a gRPC or bulk handler into an error of that call, and logs where it was.
State machines, tasks and background steps still stop the process, since their state is then unknown. In-process tests recover nothing, so that a panic fails them.

## What is not bounded

An operator can still load its neighbors with valid work, such as full rounds for every task or an ever longer suspension list, and can stop the rounds.
