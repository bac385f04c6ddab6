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

Members used to submit as soon as they connected, so the last ones connected to a saturated network: 6,250 members on 8 cores were
not ready after 10 s, and a waiting slice loaded the network for nothing. They now wait on the background schedule, and a ramp precedes the
warm-up. The same set-up takes 7.0 s, in a later build. It costs the generator about 4.6 ms per member: 2.3 ms for each contact, 0.9 ms for each of
two TLS handshakes, and 0.7 ms for the join. Reusing the join's connection would save a fifth (on paper; not built).

## CPU per onion

The aim was 110 µs, so that 62,000 onions/s fit in 7 cores. **It was missed: the result is about 140 µs.** The first changes reached 170. Their runs had 3,125 members, 94 flooding members,
250 messages/s and 250 reports/s at 500 ms rounds, for 6 s, on 8 reserved cores of a busy machine. Equal builds differed by up to 10%.

| Change | µs per onion, before and after | Kept |
| --- | --- | --- |
| Batched timers, one poller, and no goroutine that wakes for each step ([session-timing](session-timing.md)) | 293, 235 | Yes |
| Two watchdog resets per round, a cached subscription, and no ping to a replica that answers others | 225, 198; and 222, 208 | Yes |
| Huge pages for the heap, in eight pairs of several sizes | From 3% more to 14% less; 8% less on average | Yes. The servers gained nothing consistent |
| A pool of Handler goroutines, to reuse their stacks | 198, 192; 158, 180; and 175, 180 | Not then; see below |
| All, with faster kernels and client code from the same period, in three alternate pairs | 268, 168; 243, 179; and 236, 156 | |

The remaining cost, from one profile of 6,250 members without huge pages:

| Work | µs per onion |
| --- | --- |
| The client's transactions: ratchet, trailers, CBOR, hints, and five calls per idle round | 47 |
| Reading, decrypting, parsing and verifying frames | 34 |
| Key set-up and cover | 25 |
| Writing a submission, of which the kernel's loopback path is 16 | 22 |
| Signing, sealing, hashing and scheduling | 18 |
| The flood's reports and answers | 8 |
| History | 5 |
| Garbage collection, the Go scheduler and the rest | 21 |

Wrong guess: that cryptography was the cost. The first profile was flat, and led by loads of cold memory: mutexes, channels and timers of a
member who had last run 100 ms before. Cryptography and system calls are now about half, so 110 µs would need the rest to be nearly free. Replacing the clients with
one flat state machine might do that (on paper), but would no longer test the product's client.

A contact's first message in a run costs its recipient a Diffie-Hellman ratchet step of about 400 µs. The set-up could take that step,
but real conversations alternate, so it stays in the run.

### At full size

With 25,000 members and the flood on 32 cores, the generator took 176 µs per onion. The gain of each change below is less than the noise between runs,
so it is read from that code's share of the profiles before and after, in µs per onion.

| Change | Before | After |
| --- | --- | --- |
| Frames are decoded in place. Cover replies and cached documents are never copied | 6.3 | 0.9 |
| An unfranked onion draws its tag and masks at random, and not by 7 HMACs | 5.6 | 1.2 |
| The ratchet's Diffie-Hellman step is one batch of three multiplications. The library, which has no hook for X25519, ran five | 7.3 | 1.3 |
| Handler calls and batches reuse goroutines, and so their stacks | 5.6 | 2.2 |
| Allocation, with the above and with reused submissions | 11.9 | 8.7 |

Limiting each of the two slices to 10 threads gave 136 µs against 152, in one pair. A message costs both ends about 0.7 ms, from about 1.05.

What remains is flat: key set-up 23 µs, socket calls 22, TLS and framing 9, messages 23, the flood 7, sealing 5 and history 4. Hand-written codecs for the
client's records and for the history would save about 7 µs together (on paper), and were not built.

## Checking and measuring from the history

Checking live would end a bad run sooner, but a merge of several hosts' runs would need a second implementation. So the generator
only records, and one pass over the files computes every figure and violation. JSON Lines was chosen over protobuf, on paper, so
that `grep` and a script can read it; that is how the reconnection loop in session-timing.md was found. Lines are decoded
on all cores: 390,000 events take 0.75 s, and 2.1 CPU-seconds.

## Floods

A flooding member is a bare session with 16 slots, and not a full client: the client's random probe delays protect an honest
reporter, and an attacker would not use them. It never sends a report again unless told `unavailable`, so a lost report is a violation.

## A weakness of the slot-rate class

A member is set apart if its mean load exceeds its slots. Members just below that queue for many rounds and stay in the main
class, so with a Zipf exponent of 0.5 they, and not the servers, can decide its p99. `send_to_attempt` shows the sender's share
of that wait.
