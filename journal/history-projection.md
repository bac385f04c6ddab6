# Computing the history from stored updates

## Problem

32 of the client's 186 recorded bugs had one cause: a handler changed a name, a timer or a position when a record arrived, and each other order of arrival got a repair of its own.
The repairs were a scan of 256 rows, an index for anything later, a section for posts ahead of a backlog, provisional names, two lists of 8 names, and a list of 16 timer changes.
A phone reads the newest records first, which would have needed more.

## Design

`update` is the fact, `projection` the rules, and `history` the storage. `projection.Project` computes a whole conversation, and a property test permutes and repeats its input.
`history.Log` applies one update with a few seeks. A second property test keeps rows from its changes alone, and compares them with `Project` after each call.

| Question | Options | Choice |
| --- | --- | --- |
| Where a text's name comes from | Cache it in the row; or seek when the text is shown | Seek. One name can apply to any number of texts, so a cache lets a sender force a pass over the history with each rename |
| Order of a late text | The least round of its successors; or the greatest round of its predecessors | The least. With the greatest, one text with a low sequence number moves all of its author's texts to the end |
| This member's waiting post | The round of writing; or last | Last. With the round of writing, each delivery moves all earlier posts of a backlog, and a post can precede the addition of its reader |
| This member's direct text | The stored round; or the round of writing | The round of writing. No third member's view depends on it, and the times in the history stay ascending |
| What an erased text keeps | Its sequence number and round; or only a hash | Only a hash. The others would be a permanent record of when each disappearing text was sent. The cost is that a text which it had overtaken moves |
| A repeated name | Delete the previous one; or keep all | Keep all, and list the last of each run. A deletion depends on the order of reading. The cost is about 1.5 KB for each announcement |
| Migration | Keep the old positions below all new ones; order by the true rounds; or lower the rounds where needed | Lower them. The first cannot insert a late text among old ones, and the second changes what the member has seen |

The migration of 100,000 texts with evidence took 8.3, 9.0 and 10.1 s, on an encrypted SQLite profile and 32 cores with a load of about 40.

## Cost

These are alternate runs of the commit and its parent, on 32 cores with a load of over 50, so the times are noisy.

| Benchmark | Before | After |
| --- | --- | --- |
| `Message/Series`, ms for one text at both members | 0.93, 0.98, 1.21 | 0.98, 1.44, 1.25 |
| The same, allocations | 1,928 | 2,042 |
| Open and list all of 100,000 texts, one run | 1.06 s | 1.77 s, because each name is a seek |
| Open and list one page; open and search | 0.16 s; 1.35 s | 0.15 s; 1.35 s |

A text's content is now stored three times: in its update, its row and its evidence.

## What was wrong at first

- "The current name is the one with the highest sequence number" lost a rule: of two equal names, the one with the later round must be the one to report. `TestRepeatedNameKeepsTheNewerEvidence` caught it.
- Asking again for a text without a proof looked like code for old clients on the wire. It also recovers the first release's texts that still wait in a mailbox, so it stays.
- A row cached the round that selects its name, and a second transmission did not lower it. Only the property test of the client's own listings showed that.
- The migration lowered a round for each pair of posts that was out of sequence, and ran out of rounds on a young network: 9,579 of 10,011 posts moved. In round 0, descending numbers now replace the sequence numbers.
- Decoding a record into a map and encoding it again with the store's options turns its keys into byte strings, which no struct accepts.

## What still depends on arrival

- Whether a text from before a block is shown during it. One that was shown stays, because hiding it would hide evidence.
- The events for timers, and whether a rename of a group to its present name has an event.
- Posts are judged, and direct texts decrypted, before they become updates. Those steps still need their channel's earlier records.

## Two costs that were removed later

**Listing.** A seek for each text's name was half of the time of a listing. A listing now keeps, for each author, the range of positions in which its last result holds. Loading all of an author's names
instead would let a flood of renames slow every page. Three alternate runs of `LargeHistory/OpenAndListAll`, at a load of 17: 1.72, 1.36 and 1.52 s before, and 0.96, 0.92 and 1.00 s after. One page takes 0.1 s either way.

**Row moves.** Retransmissions are written newest first. A catch-up that shows the end of the mailbox first therefore gets ever later texts with ever earlier rounds, and each page moved all earlier ones: 14,710 moves for 300 texts.
The first test of that passed. Its mailbox began with the newest text, and the page that tells a mailbox's size had thus fixed the round of all the others.

| Option | Result |
| --- | --- |
| Insert a page at a time | Divides the moves by 3, and stays quadratic. Not built |
| Defer the moves until the next listing | Needs a stored marker, and is quadratic again while the chat is open. Not built |
| Let every text that would move a row wait for its turn | One retried text would hide its successor until the whole backlog is read. Not built |
| Let a text wait if it would move 16 rows (chosen) | 58 moves. A text that is read in its turn has no earlier round than those before it, so it moves only rows that were shown ahead |
