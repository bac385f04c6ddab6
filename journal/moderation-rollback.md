# Rollback and loss of moderation's disks

A group whose disks were all rolled back cannot detect that itself. It must still never call a genuine report `rejected` or
`entry_fault`, and never reinstate a member silently. Options were judged on paper; the chosen ones have cluster tests.

## The ratchet's root

| Option | Result |
| --- | --- |
| Derive it from the identity key | Survives everything, but nothing is ever erased |
| Generate it in the first Raft command | A disk copy from before the first start derives nothing |
| **A seed file for each node, imported and then deleted** | Nodes need no shared secret. After a rollback, the group adopts whichever seed matches a published directory |

## The envelope key

The first version returned the envelope key as soon as the entry published its keys. If moderation lost its ratchet before the
other four hops had published, the directory would be issued under a new ratchet while the entry kept the old key, and every
genuine report of that epoch would be a false `entry_fault`. Reading the entry's code showed this; no test did. The key is now
released only under an issued directory, and `entry_fault` needs the keys of every directory of the epoch.

## Missing directories

Answering `unavailable` for any epoch without a directory would never reject a report with an altered round. It would also miss
the worse case, an epoch whose second directory was lost. So a starting replica fetches the directories of three of the five
hops before it decides anything.

## Suspensions

With only a version number, moderation can detect a rollback but not repair it, and one suspension made before the entry
reconnects hides the evidence. A union of the two lists would suspend reinstated members again. Each standing therefore has its
own change time, the entry presents its signed list on every connection, and the two merge member by member.

## Revocations

A rollback revived every invite and moderator credential that had been revoked since the disk copy, and nothing reported it.

| Option | Result |
| --- | --- |
| Void every credential and invite when a rollback is detected | Detection needs an outside record of each revocation anyway, and it locks out the honest moderators |
| Revocations in the suspension list, merged when the entry reconnects | A revoked moderator who polls gets in before the entry does |
| **The same, and a starting replica fetches the list before it accepts an invite or a credential** | No such window. The administrator, directories and intake do not wait, so an entry outage blocks none of them |

The list holds a 16-byte hash of each revoked row's key. An invite's revocation leaves it when the invite expires. The replica waits
for any one shard, because waiting for all would let one failed shard stop every join. The others still present their lists on connecting.
Use counts are not restored: that would tell the entry which joins share an invite.

## Warnings

A warning could go to a mailbox address that derives from the member key, which would hide it from the entry. But moderation and
the exit together could then put a name on the reads of that member's catch-up. Asking moderation at each connection would show it
who is online. So the warning's time travels in the suspension list, and the entry learns who was warned.

## Erasure

Overwriting a Pebble key leaves the old value in an sstable, and the Raft log holds the command. Each replica truncates its log and
compacts that key. The test searches every file of all three nodes for the first chain key, and first checks that the search finds it before erasure.
