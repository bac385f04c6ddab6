# Links that every admin answers

## Problem

A request was sealed to the link's creator, so nobody could join while that admin was offline. Approving 29 took 24 s, and 28 of 30 members then had no name. A link is printed on flyers, so it cannot change when an admin is removed.

## Ending a former admin's access

All but the last were rejected on paper.

| Option | Result |
| --- | --- |
| Share the link's private key, and revoke the link with an admin | Revoking is local. Requesters still write to a key that the former admin has, and it can welcome them to a group of its own |
| The creator forwards the requests, or signs each new key | It needs the creator online, and fails when the creator is the one removed |
| A requester first asks for a fresh key | The former admin can answer too |
| A chain of keys, each signed by the previous one | Sound, but a record holds only 5 links of the chain, and a partly written chain points to an old key |
| **A status with the new key, and a token that retires each earlier one** | One record holds 16 keys. A former admin cannot retire the current key, so its forgery leaves two, and closes the link |

It costs each request two reads. The status has periods of 15 days, because daily ones would cost 30.

Reviewing the first draft found that a former admin knows the welcome channel of each request that it has read. A later approval would have handed it the group's key. The snapshot key is now masked for the requester.

## Approving forty

The welcomes were already packed, but a separate one followed for each member, because any holder of the link could flood the packed ones. In the simulation, with the slots of `normal`, all forty had joined after 9 s, and the admin's outbox was empty after 30 s.
A shared link's code has a guard's commitment, so only admins can write its approvals, and the separate welcomes go. The outbox is then empty after 10 s: 20 records, of which the change and the snapshot take most.
Newcomers could read their entries from the change, which would save about 5 records. That was not built.

## Names

Only a member can deliver its own name, and an addition makes every earlier announcement useless to the newcomer. Announcing after each addition costs n records for each join, which phones must read. So from 17 to 64 members the intervals grow, and a day of hourly joins costs about 5 records for each member instead of 24.
