# One predicate for what may be sent

## Problem

A block, a suspension, a restriction, a revocation, a rename and a restore each searched the outbox for the envelopes that they affected. Each search knew only the kinds of envelope that existed when it was written, and ran only once.
A replaced name reached a group inside a post. A revoked offer left because a second offer had the same recipient. A lost text was dropped during a block, and stayed `delivered`.

## Options

| Option | Result |
| --- | --- |
| Extend each search | Rejected. Two of the three faults were in, or caused by, earlier fixes of this kind |
| Seal each envelope when its slot is filled | Rejected. `Send` returns the ID, which is the envelope's hash, so every offline text would lack one |
| Decide only when a slot is filled | Too late. A suspended or offline client fills none, and its member must see `failed` or `cancelled` at once |
| One pure function, applied before each commit that writes and at each slot | Chosen |

The function has 10 flags, 5 kinds and 3 degrees of progress. Its tests check the properties on all 15,360 combinations, so they need no seeds.
The pass before a commit uses only facts in memory. Those that need a read of the store, or a group's readers, are collected only for a slot.

## A replaced name

The first idea was to hold a post that carries one, as a replay does. A rename would then stop the member's messages, so the post is resealed instead, at the cost of a new ID.
Writing the test for the whole kind showed that direct chats, requests, acceptances and offers also sent a replaced name. All are resealed now.

Resealing is safe only if nobody has the first envelope. After an outage its attempts are unanswered, so the verdict is first a query. If another copy of the profile may have sent it, it is sent as it is.

The first version broke replies: during an outage, a reply was resealed before the post that it quoted, and kept that post's former ID. A reply now waits for its post, and is resealed after it.

It also broke restores, as a model that wrote none of the code found. A backup kept the former envelope, so its retry delivered the text twice, with the replaced name.
Refusing to reseal whatever is in a backup would leak that name. Each reseal now logs the former ID as a deleted text, which the replay already applies.

One test renamed a member twice before any round, and expected the contact to receive both names. It now delivers the first name before the second rename.
