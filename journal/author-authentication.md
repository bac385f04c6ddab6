# Authenticating authors

## Problem

A client took the sender binding in a trailer as proof of the author. No signature covers it, and a hop can XOR it into any other
member's binding. A test with one account and hop 3 showed a request under an honest member's ID, and an admin who listed that
member with its own author key posted as them. Reading the code found a third path: a link names any member key, so its owner could answer as anyone.
The fix had to leave messages deniable, so the member key cannot simply sign.

## Two members

| Option | Result |
| --- | --- |
| Sign the link with the member key (on paper) | 64 more bytes, every link that was handed out stops working, and a group link proves its owner's part in the group |
| Mix the member keys into the channel keys (on paper) | Changes the IDs of stored conversations |
| A MAC under X25519 of the two member keys (chosen) | 18 bytes in a request or a welcome, and in a contact's messages until the other side has answered |

## A group

| Option | Cost for one author among 1,000 |
| --- | --- |
| The member key signs the author key (on paper) | 64 bytes, but then any post convinces an outsider |
| A 16-byte MAC for each reader (on paper) | 33 records, which every member reads |
| Only the admin checks the request | Nothing, and a dishonest admin still impersonates |
| A ring signature by the member key or the aggregate of the roster's author keys (chosen) | 96 bytes, in the record that carries the name. 0.15 ms to verify, and 37 ms per version for the aggregate, on a loaded machine |

A reader knows that it gave nobody its share of the aggregate. An outsider cannot tell a real roster from one whose keys a forger generated.
An admin can spoil that by listing a key that provably has no private half. A proof of possession in each roster entry would prevent it, and
would double the snapshot, so only requests carry one.

The proof is bound to a roster, so it cannot ride in a post, whose bytes are fixed when it is queued. Holding unproven posts at the reader needs a
second queue, and fails if the author leaves first. The author waits for its announcement to be stored instead, which delays its first post after a join by one write.

## Stored data

Contacts and rosters from before the upgrade stay trusted, and records that were stored before it need no proof. Otherwise every name would have
vanished, and waiting requests with them.
