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
| A rollback erases a departure that the admins missed | Open: they list that member until they remove it. No message is lost, and the oracle allows it |
| An author is muted or removed before its resend is stored | The post stays lost, and the notice of the rollback now says that it can |
| `contactRestores/688` | Open, on some runs: a member deletes a chat, returns to copied files and deletes it again. A text that was shown as a request then leaves the history |
| `members/676` and `members/637`, with live reads | Open, and not seen again in 25 runs each: an admin lists a member who has left, and a failed post is shown |
| `groups/468` | Open: an admin accepts a second request that preceded its author's removal, and then lists a member who sees itself removed |
| A restore between the log entry of a timer and its envelope | Caused by writing the log first: only one side had the timer. A replay now sends it |
| `restores/541`, with live reads | Open: a long text follows a restore of files, and a day passes between its fragments. It is delivered, and not shown |
