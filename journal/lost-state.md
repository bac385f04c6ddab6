# Forks, lost shards and lost joins

## Problem

`client.TestModel` failed 9 of 150 schedules that mixed rollbacks with group changes, and 3 of 800 that mixed restores with new contacts. Reading found four more
gaps: the loss of one shard, exported reports, a flood of several days, and invites. Options without figures were judged on paper.

## A rollback erases a group change

| Option | Result |
| --- | --- |
| Write the change again | It needs the superseded key, which must be erased, and an admin who missed it can still write first |
| Keep a version check open across later changes | An admin who was then removed could answer it, and move members to a version of its own |
| Ask former admins too | They may have left, or be offline. One failing schedule had no running admin on either side |
| **Members compare successors on a channel that is derived from the common version** | No admin is needed, and the kept key opens no post. All 9 schedules pass |

Neither side of a true fork wins by itself, because nothing shows which change came first. Both are told. The warning outlasts other members' posts, which
clear the warning of an expired change: hearing one's own side proves nothing. It costs one more broadcast channel for each group, for 30 days after an interruption.

## A contact from just before a restore

The request left before the profile log held the contact. Now the log is a write-ahead log: a conversation's envelopes wait for its setting, which delays a
request or an acceptance by one write. A rollback could also erase log entries, which are now written again.

## One shard's loss

The operator's `accepted_loss_round` gives only the end of the loss. The shard knows both ends, and reports them with each staged round, so no round commits
before the indexes announce it. The index names no partition, so clients write all envelopes of those rounds again: after a wipe, up to 30 days of them.
That would have shown a group's old posts to its later members, as the resend after a rollback already could. Posts from before the last addition now stay lost.

## A flood of several days

Tokens are unlinkable, so a victim's old row looks like a flooder's. Oldest first puts 10 rows ahead for each earlier day, and newest first for each later one.
Only the reporter can tell its row from the others. So the newest day is first, and its client spends a later day's token on a report that is still open.
Letting a token expire instead would drop an offline reporter behind the whole flood.

## Invites

After a rollback of every server, only the joiner knows of the join, and it may be offline. A long outage and a restore leave the same state, so both now revoke
the unused single-use invites. The check runs only when a replica starts, so a jump of the clock revokes nothing.

## The oracle's exemptions

| Exemption | Judgement |
| --- | --- |
| Any notice of a rollback excused the messages before it | Wrong: that notice promises a resend. It now excuses only what cannot be sent again |
| Files that were copied during a run need not announce their missing messages | Too wide: it now covers only that run's messages |
| A gap or a notice of a split counts as telling | Kept. But a member who learned of its removal from a version check was not told that its posts had reached nobody, and now is |
| A pending contact's text may fail | Kept: its author sees that, and `false_failure` still applies |
| A message that a rollback erased loses its block | Kept: the recipient never read it, so it cannot tell the resend from a new message |

## What 1,000 seeds found

| Schedule | Cause |
| --- | --- |
| A text follows a request through a dead link, and its author deletes the chat before a later acceptance | It was dropped without a mark. Our first guess was to exempt it. It now leaves a gap |
| A profile recovers a contact from the log, and that contact had blocked the acceptance | The recovered contact owed no proof, so its texts were discarded |
| A deleted chat awaits a resend from a member who has blocked it | The oracle's: a deleted chat shows no gap, so the message is judged at the end of the run |
| An admin removes a member, and then accepts its request | The oracle's: the later choice counts |
| A rollback erases a departure that the admins missed | Open: they list that member until they remove it, because a resend needs the erased key. The notice of the rollback says so |
| An author is muted or removed before its resend is stored | The post stays lost, and the notice of the rollback now says that it can |
| `contactRestores/688` and `/165` | The log took a former contact's text for a request, and its replacement or deletion for an answer, so a restored profile discarded or hid it. Texts are no longer logged |
| `members/676`, `members/637`, `groups/202`, `groups/990`, `groupRollbacks/334` | Not diagnosed: none recurred in 12 runs before the fixes below, or 16 after. The first has the symptom of `groups/468`. In the second, a failed post was shown |
| `groups/468` | An admin accepted a second request after its author's removal. A request now ends when its author key leaves the roster |
| A restore between the log entry of a timer and its envelope | Caused by writing the log first: only one side had the timer. A replay now sends it |
| `restores/541` | An unreadable text kept its first head, which was a day older than its last fragment, and ignored the renewed one |
| `groupRollbacks/543` | A member posted on a superseded version, and left before it read the fork channel. It now writes a claim on leaving, and the others mark a gap |
| `groupRollbacks/581` | An admin welcomed a member to its version, and then adopted another. A claim now causes a version check. That alone failed 6 of 16 runs, because any member's post ended the warning |
| Found by reading: a member copies a fragment to a newer channel | Lagging readers judged the post by the copy. The earliest copy now counts, and a refused post is judged again when one is read |

## A second review of the oracle

| Exemption | Judgement |
| --- | --- |
| A departure that a loss erased | Narrowed in the comparison of rosters: only a rollback of the servers excuses it |
| An acceptance after a removal | Narrowed: only an acceptance that succeeds replaces the removal |
| A restored profile's stale block | Removed in part: a message that follows the unblocking is still owed |
| A deleted chat that awaits a resend | Kept: it only postpones the check to the end of the run |
| A resend after a group change | Narrowed: a third member's removal or departure no longer excuses it |
| New: the post of an author who left after a rollback | A gap counts as telling, even if the post followed the rollback |

The last run covered seeds 1 to 500 of all 12 mixes, with and without live reads: 12,000 schedules, and no failure. The first 125 seeds preceded the last fix.
A saturated host left no time for 1,000 seeds. Keys, retry delays and map order are still not seeded, so a rare failure remains possible with any seed.

With live reads, `rollback-epochs.toml` had no violation in 2 runs. `member-actions.toml` had one `missed_deadline` at a load average of 500, where one client took
up to 2 s to queue each of several texts, and showed `retrying` after 6 s. A second run, at a load average of 300, had no violation.
