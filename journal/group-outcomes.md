# Outcomes in a group

## Problem

With no fault, a member who had been offline got 1 of an author's 6 delivered posts, because the author had since left. A demoted admin's removal
printed "Removed.", two admins could both leave, and a member who missed a lost change stayed on a dead channel. Each came from
judging something against whichever version the client held at that moment.

## Posts

| Rule for a post on a superseded channel | Result |
| --- | --- |
| The reader's current roster (before) | Readers disagree |
| The channel's own version (on paper) | Readers agree and the author needs no check, but a removed member posts for another 72 s |
| Its own version, and the next if the post is in a later round than the change (chosen) | Readers agree. The author must read the channel before it reports `delivered` |

Comparing record indexes would have made every author read its own post back. With rounds, it reads only up to the round before, which in a quiet
group it has already done. A post that spanned two changes could be `failed` and still be shown, until readers judged it by every later version.
`client.TestPostThatSpansAChangeAndARemovalIsShownOnlyIfDelivered` moves a removal across the fragments of such a post, and the state matches what readers show at each offset.

## Actions

An intent used to be dropped if the local roster satisfied it. That roster can be days old, so now every intent is proposed, even as an empty change, and
succeeds only when it is read back. Leaving could have been a change that removes its author, but the author would then know the next key. So an admin
first demotes itself, and a departure counts only before its channel's change. Whoever demotes itself has then read every departure that counts.

## A lost change

| Option (on paper) | Why not |
| --- | --- |
| All members keep reading superseded channels | Keeps old keys for 30 days, and multiplies the probes of a catch-up |
| Admins repeat each change on a schedule | Keeps old keys, and repairs only after days |
| Tell clients of an accepted loss | Does not cover expiry, or a loss that nobody declares |

The chosen version check costs a write per admin asked, up to three, and no answer unless the member is split. It tells those admins that the member was online.
The first version had the admin compare the check's round with the change's, with 72 s of slack, which misses a loss soon after the change.
The check now states how far its sender has read.
