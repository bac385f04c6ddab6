# Blocks, deletions and timers between contacts

## Problem

Blocking, deleting and declining are silent, and each removed state that the other member still relied on.

- Blocking dropped the reader and its cursors. After unblocking, the next hint made the client read that mailbox from index 0: blocked
  messages appeared as new, and the chat stalled for up to 51 s. An acceptance or a timer change in an earlier mailbox was never read.
- Deleting or declining erased the ratchet. The other member went on writing to a channel that nobody read, and saw `delivered`.
- Each end applied its own idea of the agreed timer at the moment it processed a text, so the two could differ.

## Blocks

| Option | Result |
| --- | --- |
| Keep reading, and discard the content | Not built. It keeps the ratchet and the timer exact. But a blocked member could use the blocker's slots, and with the mailbox operator could see when the blocker is online |
| Ask for the record count on unblocking, and skip to it | Not built. It loses whatever is written between the unblocking and that read, which is unbounded for an offline member |
| Count the ignored hints | Not built. The index lists equal hints once, and a false hint would skip a real message |
| Store the block as a range of rounds, and search the mailbox for its end | Chosen. No read while blocked. `TestUnblockSkipsWhatWasSentDuringTheBlock` allows 25 extra reads after 200 blocked texts, including a group's |

Skipping loses control messages, so unblocking sends a `ContactState` and asks for the contact's. A modified client can guess from it that it was
blocked. The same payload follows a deletion and a repeated request.

## Deleting

Telling the contact would allow erasing every key, but deletion would stop being private. So the keys, cursors and timers stay in a hidden record,
and names and messages go. The cost: someone who opens the profile learns that the two were contacts.
A declined stranger's channel is not read, so declining and revoking a link still shut that member out.

The first version kept that record for every deleted request. The link fuzz test, which checks that deleting leaves no state, failed. A request that
never left the outbox now leaves nothing.

## Timers

Repeating the timer after a block is not enough: a text and a withdrawal can always cross. Letting the sender's timer win would let a sender make
evidence disappear after the recipient had withdrawn. Both ends now decide from two facts that they share, the round that stored the text and the round
of the change. The sender removes the timer from its own copy when it learns that the recipient keeps the text.

## Asking a group member

| Option | Cost |
| --- | --- |
| Identity keys and buckets in the roster | 36 more bytes for each member, and every member learns everyone's bucket |
| A channel for each member in each group | One more probe per group in the background and in every catch-up |
| A sealed post that holds a link (chosen) | Each member reads it. They learn who asked, and not whom. The recipient reveals its bucket only by accepting |
