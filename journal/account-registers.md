# Registers as the source of truth

## The problem

45 of the client's 186 recorded bugs were in restores, copied files and resend requests, and each batch of fixes added some. A transaction compared the whole profile with its
logged settings, and a replay applied the differences through a second implementation of each action. A setting mixed several choices, so it needed a merge
rule for each field, and a choice that changed nothing was invisible to the comparison. Deletions were not logged at all.

## The design, and what it replaced

[The profile](../docs/profile.md) specifies it. These were the decisions.

| Question | Options | Choice |
| --- | --- | --- |
| How to merge blocks and timers, whose past matters | One register with all intervals needs a merge function. The old ones had several bugs | One register for each change. The intervals are computed, and a repeated choice is an ordinary change |
| How to break a tie | A random write ID costs 9 bytes in each register, each day | Compare the values. Ties come almost only from the first release's undated values, where a random winner would be wrong half of the time |
| The unit of a timestamp | With rounds or milliseconds, 5,000 writes in one transaction run ahead of the clock, and an unblocking would then hide texts | Microseconds, which CBOR encodes in the same 9 bytes |
| How a link or a membership ends | A deletion of its register. That was the first design. A replay then merges the deletion before it has used the keys, and loses the unanswered requests and the posts | A second register says that it ended. A copy evicts the keys locally once it has used them |
| How an end outlives the chat without naming the group | A daily list of the current memberships, which ends all others. A list from an incomplete copy would end memberships that a newer backup has | The end is keyed by a hash of the group's ID and the author seed. A backup of that membership can match it, and someone with only the group's link cannot |
| How a chat's deletion names its texts | Every ID costs 16 records for 1,000 texts. The newest round alone would also cover texts that were still unread | The round through which the chat was read, and the IDs of the later texts |
| How a backup from before a membership gets its keys | Logging the start again is useless after 30 days, because the welcome has expired | A checkpoint every 10 days, in parts of 2 KB. One entry for 1,000 members would take a phone 200 s, longer than a run, and would start again each time |

Contacts, requests and memberships change state by protocol, and not only by the member's choice. They record each transition. For groups, saving the
conversation triggers that, so one comparison remains, of one group's membership. It was kept because a group changes state in about ten functions.

`TestRestoredAccountEqualsTheLostOne` applies random actions, restores a random earlier copy, and compares what the member sees. Its first 100 seeds had 21 failures,
although every other test passed. A replay listed a deleted contact's repeated request, and an earlier deletion of a chat evicted the registers of a later chat.

A wrong first version bound a deleted text's ID to its group by a hash, and kept that for good. The group's link would have let a thief test it. Deleting the chat now evicts those.

## The first release's undated values

They all had the time 0, so the later entry won. An older copy that ran first could end a newer copy's block, or give a nickname back to its former holder.
They are now dated by the last round that their profile had seen. That leaves copies which differ only by offline commands.

| Two copies of one round | Rule | What can still be wrong |
| --- | --- | --- |
| Two backups, or two sets of files | Every block stays. A disputed nickname is dropped | The member sets the nickname again |
| A backup and files | The files win. That is the ordinary upgrade, followed by the restore of an old backup | Old files that are opened under this release end a block that only a later backup has. That needs a block before the files were copied, and no time online between the two. The same bytes result from an unblocking, so no rule is right for both |

## Cost on a phone

`TestLogOfAPhoneUsesFewSlots` has 50 contacts with nicknames, 300 deleted texts, and 22 runs of 73 slots in a day. It was run once on each version.

| Version | Writes a day | Reads a day |
| --- | ---: | ---: |
| Settings, which logged no deletion | 35 | 35 |
| Registers | 53 | 53 |

A client reads its own entries back. A write's acknowledgement has the mailbox's record count, which would show that no other copy has written, and save
those reads. That was not built.

## Texts that took minutes after many restores

One run had shown 222 s after 11 restores. The first guess was the resend request's backoff, because 30 + 60 + 120 s is close. It was wrong: 60 random
schedules of 11 restores with short histories took at most 21 s. The delay needed a long history. Each restore made the contact return the member's texts on its ordinary
channel, which is read in order, and the next restore read all earlier answers again.

| Rounds until a new text is shown, with 100 earlier texts and 2 slots a round | 1 restore | 11 restores |
| --- | ---: | ---: |
| Answers on the contact's channel | 55 | 597 |

A request for history now names a channel for its answers, and the contact drops its unsent answers to earlier restores.
At first, "earlier" meant read earlier. The model showed that a request which is written again after a loss by the servers then displaced the answer to the current one.
Dropping nothing took 113 rounds if the contact had been offline. The channel's number now starts with the request's round.
`TestRepeatedRestoresDelayNoNewText` has a shorter history. It took 268 rounds before, and now requires at most 50.

## What cannot be fixed

| Case | Attempt | Why it fails | What the member is told |
| --- | --- | --- | --- |
| A disappearing text that was read offline returns | Log each fetch, and drop what was fetched | A profile that read the text offline leaves the same backup and records as one that never did. That rule loses the unread text and its evidence | `texts_returned` |
| An unread disappearing text is lost once its sender's copy has expired | Log the text or its message key until it is read | The log cannot be erased for 30 days, and every old backup can read it. So the text would no longer disappear. A text that arrives after the loss has no logged key either, unless the ratchet's keys are logged, which ends its recovery from a theft | `undecryptable`, and a `lost` gap |
| A restore 30 days after the last time online lacks later contacts and blocks | Let contacts write to a channel that any backup can read | The servers keep nothing for longer. Such a channel would be known to former contacts and blocked members, and a contact cannot know of a block | `settings_expired` |
| A snapshot of the file system resolves an old nickname offline | Compare the files' inode and change time | That finds a copy, and a snapshot keeps both | A warning from the command |

A disappearing text whose delivery was never logged used to stay `held`. Asking the contact had been rejected, because the answer shows whether it has read the text.
The mailbox can answer instead, once the log names its period. That costs such a text one more entry before it is sent.

## Tests that changed

A restore used to return a deleted chat. Three tests looked that chat up, and now expect it to be absent. The model's oracle lets a text vanish after a restore if its member had deleted the chat.
