# Floods of a group or a link

## Problem

A member reads about 10 records a second, in order. Three boosted members write 48. A group's changes and departures were records among its posts, so after 60 s
of flood a removal waited behind over 2,000 records, and a member who was 72 s behind could not post. A link's requests had the same queue. Approving 39 requests took 46 s.

## Changes

| Option | Result |
| --- | --- |
| Find an admin's change in the backlog, by a pointer or a special hint | Not built. Every reader can forge a hint, and only reading everything shows that no other change came first |
| A channel from the admin to each member | Not built. 1,000 writes take 500 s |
| A signature that the mailbox tier checks | Not built. It takes 96 bytes of each record. With a mailbox for each admin, readers must probe them all |
| A mailbox whose address is a hash of the admins' secret | Chosen. The preimage fits the address field, and the exit's cost is two hashes. Each change draws a new secret, so a demoted admin loses it |

Posts use the same form, with a secret that all members derive. That forces the broadcast bucket, and the exit cannot tell the two kinds by their form.

**A second channel doubled the probes, which we underestimated.** With a slot in 40 s and three active groups, a post missed the limit of 3 minutes. The admin now stores a notice
among the posts first. It costs a change one round trip, and a member who has read no notice probes one channel. A post also needs no index before it is shown.

**Always overtaking** would interleave a returning member's history across versions. So a change waits for a short backlog, and each reader decides alone. That needs rules whose result
does not depend on the choice: rounds order posts and changes, authors repeat their proof in each version, and an admin who leaves relies only on admins whose departure cannot be unread.

**The overtaken backlog is kept.** Abandoning it would need authors to post again, which gives a text a second tag and loses the posts of authors who are offline. The cost is that a minute of
flood takes about 20 minutes of spare slots, or more if the removed members go on writing for the 72 s of grace.

The model test's `groupFloods` mix found one fault in 200 seeds: a member whose removal was waiting for the backlog asked to join again, and was admitted with a key that it then erased.
The slower change also exposed an older race, in which an admin's own change discarded the answer to its version check.

**Blocking does not shorten the backlog**, since a record's author is known only once it is read. A mailbox for each author would allow that, at up to 1,000 probes for a group.

## Links

| Option | Result |
| --- | --- |
| Sub-mailboxes by the requester's key | Not built. A modified client writes to all of them |
| Proof of work | Not built. One graphics card outweighs thousands of phones |
| Copies of the request, which the owner samples | Not built. Each copy has its own tag, so an owner could report one request 128 times |
| Reminders that are franked as control messages, which the owner samples | Chosen. A flooder gets its share of the writes and no more, and one search |

Half of the samples are from the newest 64 reminders, for an owner who is online. The others are uniform. Our first simulations wrongly gave members 4 slots a second instead of 2, and
even so the worst of 60 runs took 126 s. The backlog now yields to the samples while reminders arrive, and a requester writes 192 instead of 128.
In 40 simulated runs at 2 slots a second, with three flooders spending all writes on the reminders, the median was 21 s and the worst 85 s. Reading in order takes about 1,000 s.
The search reads every record of the request's rounds, so a request of two records took 60 s while the link's own mailbox was flooded.
Only a requester who stays online for its reminders gains: 96 s, or 12 s right after connecting.

## Approving 39 requests

The admin has 2 slots a second. These are single runs of `BenchmarkNetworkApproval`, until everyone has the roster. The first had a busier machine.

| Design | Time | With a boost |
| --- | --- | --- |
| One change for all, by replacing an unwritten proposal, and a record for each welcome | 29.8 s | 5.4 s |
| The welcomes are first written together, each sealed, in 7 records | 10.3 s | 3.4 s |
| Each is a masked key and a MAC, in 4 records | 9.3 s | 3.0 s |

That had no margin: on an overloaded machine, three runs took 12.4, 9.95 and 10.7 s. The admin's announcement and the group's name preceded the snapshot, without which the new members cannot read them.
With the snapshot first, three runs under somewhat less load took 9.2, 9.1 and 9.0 s. The group's name follows the roster: in the model it arrives after 9.5 s instead of 10.

While a holder of the link floods that channel, the separate welcomes arrive in 32.5 s (simulated). An automatic boost would tell the entry about the approval.

## On real servers

`BenchmarkNetworkFlood`, on 32 shared cores under other load. Three boosted members flood a group with 8 KB texts, and three more, all blocked, flood a link.
Three runs, of which only the last has the final sampling:

| Measure | Results |
| --- | --- |
| A reader's backlog | 1,788 to 1,924 records |
| A direct message to that reader, worst of 20 | 1.3, 0.7 and 0.7 s |
| Leaving and deleting, until the departure counts | 0.5, 0.9 and 0.8 s |
| Removing all three, until the others have applied it | 1.0, 1.5 and 1.3 s |
| A real request | not recorded, 30 s and 14 s |
| A post after that request, worst of 20, with the backlog unread | 1.1, 0.9 and 0.9 s |
