# Who may not return to a group

**Problem.** A change removed those who had left and those whom an admin had removed, and did not say which. Each member inferred that from the departures that it had read. Testers found three ways in which that differed between admins: a backlog, a removal after a departure, and a restore. A fourth bug let an approval ignore a stored decline.

## Removals

| Option | Result |
| --- | --- |
| A change waits for the posts before it | Rejected: a flood would then delay the removal of its author |
| Correct the flag when the departure is read | Kept only for the changes of earlier releases. Until then an admin's welcomes spread the false tag, and a departure can expire or be lost |
| The change carries the signed departures | About 100 bytes each, and a request that implies a departure has no such signature. It also cannot express the removal of a former member |
| **The change names whom it expels** | Chosen. Every reader has the same list, in any order of reading. An admin can already add anyone, so trusting it here gives it nothing |

The history is a separate question, because an admin's word alone should not make a member appear to have left. So the event waits for the posts before the change, and is a removal if they hold no departure. A reader who may be unable to read the departure takes the admin's word.

An approval records whether its admin knew of a removal. One that did not fails when the removal is read, which needs no comparison of rounds.

## Declines

| Option | Result |
| --- | --- |
| The command synchronizes first | Done too, but it covers neither the page nor an offline approval |
| Any decline before the change wins | Simplest, and needs no clock. It would end the documented rule that an earlier approval outweighs a decline |
| **A decline wins if it was stored before the approval was made** | Chosen. An offline approval is dated by the device's estimate of the network's time, so a clock that was set back can make one count as earlier |

A holder of the link can flood the channel of declines. An addition therefore stops waiting for it beyond 1,500 unread records.
