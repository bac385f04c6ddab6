# A description and pins for new members

## Problem

In a trial with a building of 30, all 29 newcomers missed the meeting notice, because a new member derives no earlier key. Whatever it is shown must be reportable against the author that it sees (I1), and nobody may frank another's words (I2).

## Who delivers the text

All but the last were rejected on paper.

| Option | Result |
| --- | --- |
| An admin relays the post and its trailer | The admin knows the seed, so it can frank the content itself and rewrite the sender binding. The newcomer sees one author, and its report names another. After 30 days the trailer is useless too |
| The admin franks the text as its own | A report of an abusive post would name whoever pinned it |
| Authors write to a lasting channel, which newcomers read from the servers | It needs no author online. But an author proof convinces only the roster of its time, so the newcomer would show an unauthenticated author. It would also find every text that was unpinned in the last 30 days |
| The author writes the post's envelope again | Replies and edits would find it by its ID. But an envelope is retained for 32 days, and holds the text from before an edit |
| **The author franks a copy of the current text** | A newcomer waits until that author is online, and each addition costs a record or more for each pin |

An admin can thus make an old post reportable again. It is its author's real text, the author sees the pin, and deleting the post ends the copies.

## Where the list is kept

A last-writer-wins register among the posts would need its own repetition for newcomers, and its own repair after a loss. In the version it gets the admins' authority, the order, the snapshot and the reproposal of discarded changes at no cost. A pin then costs a change: a marker and one record.

## What the checks found

- The first rule showed the post to those who had it, and the copy to the others. An author could then show newcomers a text that no admin sees. Everyone now shows the newest copy.
- `TestModel` found that a copy which arrived during a block was lost for good. It is now deferred, as names are.

## Attachments and times

A copy first held only a caption, and showed its own time, so last week's "tomorrow" read as today's. It now has the rounds of the post and of its last edit, and the post's attachment.

| Option for the file | Result |
| --- | --- |
| The author uploads it again for a new member | It would always be available. But the entry sees uploads, so whoever can join the group could make the author's connection stand out. Rejected on paper |
| **The copy names the original chunks** | No further upload. A member who joins over 32 days after the post sees the placeholder and the name, and the file is `unavailable` |

A member who has the post or an earlier copy shares that file, and downloads nothing again.

## Polls

A later member gets a pinned poll as a text. A vote would need totals that equal everyone else's, and the earlier votes are on channels whose keys that member must not derive. All options were rejected on paper.

| Option | Why its totals are not truthful |
| --- | --- |
| Count the votes since the addition | A poll that stands at 20 to 3 shows 0 to 1, and its members see different results for good |
| The poll's author or an admin sends the totals with the copy | No proof covers them, so the author of a strike ballot could show newcomers any result. An earlier voter's change of vote would also count twice, unless the copy lists each voter |
| The author relays the votes | A vote's proof convinces only the roster of its time |
| Each voter repeats its vote after an addition | The totals lack each voter who is offline, and for good each one who has left, whose vote the others still count. In a group of 1,000, each addition also costs up to 1,000 records, which a phone reads in 8 minutes |
| Give a new member the earlier keys of the responses | It would read every earlier reaction and vote, and the mailboxes keep only 30 days of them |
| Let it vote, and show it no totals | It could not check that its vote counts, and the others' totals would depend on the copy having the poll's options in the poll's order |

So a poll belongs to the members of its time. An organizer who wants the newcomers' votes posts a new poll.
