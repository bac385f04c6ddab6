# Supervising local nodes

## Problem

`cluster up`, `status` and `down` are separate processes, and fault tests kill, pause and wipe nodes between them. A command must never
signal an unrelated process or start a second copy of a paused node, and the demo must leave no process behind.

## Options

| Question | Chosen | Rejected, on paper |
| --- | --- | --- |
| Is the node alive? | It holds a file lock. A paused process keeps it; a zombie and a process with a reused ID lack it | Signal 0: true for zombies and reused IDs. Comparing start times: different on each system. Asking the admin endpoint: a paused node looks dead |
| Exit with the parent | The node stops when its standard input closes. It has its own process group in the parent's session, so the kernel sends a paused node SIGHUP and SIGCONT | `PR_SET_PDEATHSIG`: Linux only, and tied to a thread |
| Clock offset | A file that the node polls, named by a flag | An admin method: lost at restart, and a way to make a production node erase keys |

## A wrong guess: free ports are enough

The first version picked random free ports on 127.0.0.1, from 22,000 below the ephemeral range. Its first run failed: another process
on the machine bound one of the 48 ports between allocation and start. A stopped node's port is exposed in the same way for as long as
it is down. Each process now picks a random address in 127.0.0.0/8, which makes such a collision about 16 million times less likely.
macOS routes only 127.0.0.1 and keeps the old risk; `cluster status` then shows the bind error.

## Finding the hop that delays a round

Tasks pull their inputs, so every hop after a slow one also has a running task. The status takes the oldest late round, and in it the
task that is first in pipeline order. The first version blamed that task's hop. With hop 4's clocks 5 s slow it blamed hop 5, because
hop 4 refused the round and so had no task. A task that waits at the boundary of its hop now blames the neighbor.

## Figures

With 21 nodes and 1 s rounds, on a busy 32-core machine, one run each: 3.2 s from an empty directory to a committed round, 1.6 s for a
restart, and 0.4 s to stop.
