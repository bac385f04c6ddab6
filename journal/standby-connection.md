# A standby connection to the entry

## Problem

When an entry replica fails, all of its members reconnect at once. A handshake and a `Hello` take 2 ms of CPU at both ends, so 8,600 members need 17 CPU-seconds, more than a whole round.
With 25,000 members, a pause of one replica caused refusals in five consecutive rounds, for the other replicas' members too. [Cheaper handshakes](slow-replica.md#reconnections) could save a fifth at most.

## Choice

A foreground member keeps an idle, authenticated connection to a second replica. After a failover it opens the next one within 6 to 60 s. That also replaced the probe of the home replica:
a standby to the home replica is promoted at once.

These are isolated messages, whose members had no other within 4 s, sent from 1.5 s before a fault to 2.5 s after it. The least latency without a fault is 0.7 s.

| Fault | Without a standby: maximum; refused submissions with real slots | With one |
| --- | --- | --- |
| 5,000 members, three pauses | 3.3, 2.9 and 2.1 s; 152, 71 and 34 | 2.5, 2.3 and 2.4 s; 210, 12 and 40 |
| 25,000 members, a pause | 3.9 s; 3,064 | 1.9 s; 345 |
| 25,000 members, a kill | 3.5 s; 1,716 | 2.7 s; 3 |

The runs did not alternate, and the host was fast during the second row's later run. The 210 include a skipped round.

## Costs

- Twice the connections. A replica with 8,600 members peaked at about 2.3 GB with and without, once [idle connections held no goroutine](seal-timing.md#the-collector-and-the-poller).
- Twice the file descriptors, and three times on the survivors of a failure. A replica refuses standbys at 90% of its limit, so that they cannot exclude other members.
- A generator process holds 7,500 members, not 15,000.
- A member whose own network changes loses both connections, and tries the dead standby first. On paper that adds 0.75 s.

## Rejected on paper

| Option | Result |
| --- | --- |
| A standby in the background too | Four times the connections, and a radio wake-up each minute, for members who do not notice a failover |
| Only the TLS handshake in advance | The entry would have to keep unauthenticated connections for hours |
| Submit to both replicas | Twice the upload and the admission work |
