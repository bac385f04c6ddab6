# The shape of the load generator

## Problem

The generator has to run 25,000 to 100,000 real clients, on one host or many, set them up in seconds, and leave a record that
another program can check. Figures below are from a shared 32-core machine, on library cryptography.

## Several processes

| Option | Result |
| --- | --- |
| A coordinator that relays contact links and completion | On paper: one more protocol and failure domain, and latencies that span two hosts' clocks |
| Derive all keys from the seed, so that each process computes both ends of a contact | On paper: needs a deterministic random source inside the client and the ratchet library |
| Slices whose members write only to each other, with histories merged afterwards | Chosen. Servers cannot tell, because shards, buckets and addresses are random. A group cannot span slices |

Wrong guess: that ephemeral ports would limit one process. The first run of 25,000 members stopped at 19,940 connections, at the
machine's hard limit of 20,000 file descriptors. Large runs on one host now use a slice process for each 15,000 online members.

## Set-up

| Step | Through the network | Chosen |
| --- | --- | --- |
| Join | 25,000 in under 15 s | Through the network |
| Contacts | On paper: several rounds each, and minutes for a member with hundreds at 2 slots per round | The real handshake in memory: 11 CPU-seconds for the contacts of 2,000 members |
| Connecting | The catch-up burst adds 168 onions per member: 4.2 million for 25,000 | No burst for the initial population. Offline recipients and reconnections after an outage keep it |

25,000 members in two processes (98% of them in the background, with under 1,000 contacts) were ready in 11 s, and took 2.1 GB per process.

## Checking and measuring from the history

Checking live would end a bad run sooner, but a merge of several hosts' runs would need a second implementation. So the generator
only records, and one pass over the files computes every figure and violation. JSON Lines was chosen over protobuf, on paper, so
that `grep` and a script can read it; that is how the reconnection loop in session-timing.md was found.

## Floods

A flooding member is a bare session with 16 slots, and not a full client: the client's random probe delays protect an honest
reporter, and an attacker would not use them. It never sends a report again unless told `unavailable`, so a lost report is a violation.

## A weakness of the slot-rate class

A member is set apart if its mean load exceeds its slots. Members just below that queue for many rounds and stay in the main
class, so with a Zipf exponent of 0.5 they, and not the servers, can decide its p99. `send_to_attempt` shows the sender's share
of that wait.
