# One rule for retransmission

## Problem

Members erased a superseded group key within 72 s, so a lost post could only be written on the current channel. That channel may have new members.
The client therefore sealed copies for older versions, searched the outbox again at each addition, kept rewrite records for posts that an addition had overtaken, and had a replacement format for the first release.
16 recorded bugs were in writing messages again.

## Choice

Members now retain the channels that a loss has affected. A retransmission is the same envelope, and its channel is computed at each slot: that of the version which wrote it, or of the version in force in its round if that is later.
No addition needs to find it in the outbox. The same rule covers a post that was stored under a superseded key, so the rewrite records went. The replacements went too, and a lost message of the first release now stays lost.

## What could not be deleted

| Code | Reason |
| --- | --- |
| The sealed copy | Members retain channels only after a loss. Renewals after a late welcome need it, and so does a post whose channel has closed. Reading every superseded channel for 30 days would cost each member a probe of each on every return |
| `posts_missed` and the removed member's gap | A removed member erases its keys, and so reads no retransmission. Without them a delivered post would be missing with nobody told |
| The backlog's order, and the ratchet's limit | The Double Ratchet stays |
| The new seed for a text of the first release | It also recovers a text without a proof that still waits in a mailbox |

## Wrong guesses

- "The version of the post's round" alone is unsafe. If the author's removal of a member is discarded and proposed again, that version still has the member. A post from a discarded version is therefore always sealed, on the current channel.
- Marking an overtaken post `delivered` before its retransmission looked harmless. A one-shot command then exits, and the new member never gets the post. It is `retrying` until then.
- A reader needs the author's proof, which the servers may have lost too, and which the author repeats only on the current channel. A retained channel now waits for the current one.
- Posts on the old channel exposed an older fault. A foreground member who had been away read posts before it had probed the fork channel, so a removed member showed posts that were stored after its removal.

The model's oracle no longer excuses a lost text whose author has blocked its recipient.
