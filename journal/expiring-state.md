# State that expires from the mailboxes

## Problem

A mailbox keeps a record for 30 days. Changes were renewed, but departures, welcomes, pins, names and proofs were written once. An independent tester showed five bugs with a member who returns, or restores a backup, on day 35. None showed on day 28.

## Decision

**Whoever can vouch for a part of the state renews it before it expires, as for changes.** A returning member then needs nobody to be online, and sends no request to the group. [The manual](../docs/groups.md#state-that-expires) lists the writers.
Two parts are requested instead, because renewing them would cost too much. No option below was built or measured: the numbers are counts of records.

| Part | Rejected option | Reason |
| --- | --- | --- |
| Pins and names | The returning member asks the authors | It needs a new payload, tells the whole group of the return, and waits for each author |
| A welcome | The admin renews it until the member posts | Members of a group of over 64 need never post, so that is up to 1,000 records in 15 days, ahead of the admin's texts |
| A welcome | The requester stops waiting after an expiry | The admin may not have answered yet, and can still accept. It is now [shown as `returned`](bugs/expired-request-or-refusal.md), and keeps reading |
| A contact's name | Renew it for each contact | That shows every contact a sign of life in each period. The request is sent only after an absence, and a contact could already ask for the state |
| A proof | Put it in every text | It has 96 bytes, so about a quarter of the lengths of a text would take another record each time |
| A proof | Only store the post until the next proof | The author may never post again |
| A restored author's pin | Readers refuse a copy with an earlier edit | New members would still get it, and a dishonest author could show them a text that no admin sees |
| A restored author's pin | The author sends no copy after an old restore | Pins that were never edited would be `waiting` for good |
| A departure | The leaver always renews it | It would show the group its presence for good. It now [renews only if nobody else has](bugs/expired-departure.md#if-no-remaining-member-is-online) |

## What failed

The first store of withheld posts was keyed by the author key alone. An admin can list its own author key for another member, so the admin's proof released a post that claimed that member. `TestAdminCannotPostAsAnotherMember` caught it. The key now has both keys.

## Limits

A withheld post is released only by a proof within a day, unless the reader can have missed an earlier proof. So only after an absence, a restore or a welcome can an author's delay shorten the time to report a post, to no less than the two days of grace.
A pinned text stays reportable for as long as its author renews it.
