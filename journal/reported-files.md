# How moderation gets a reported file

## The problem

A report proves a file's size and SHA-256, and not its bytes. Moderation must not read the original chunks, because the exit would learn which message was reported.
So the reporter uploads a copy, which can follow the report by days, and any reporter's copy can be missing or wrong. A sender can report their own message as often as their slots allow.

## Naming the copy

| Option | Bytes in the filing | Result |
| --- | --- | --- |
| Two locators | About 100 | A photo's content has 132 bytes, and two fragments hold 249 beside a priority token, or 200 for one of a pair. Most such filings would take a third fragment, which the mailbox tier counts. A client could also name the original chunks by mistake |
| A seed | 34 | It fits, but the profile and its backups must store it |
| **A seed derived from the answer secret** | 0 | Chosen. Resends and restored profiles name the same copy, and a reporter can add a rendition later without a new filing |

The cost is that a moderator cannot tell a copy that is late from one that will never come, and that a proof, which holds the secret, also reveals the copy.

## When to read it

| Option | Storage at 20,000 reports a day, 8% of them photos (computed) | What the mailbox tier learns |
| --- | --- | --- |
| Poll from the verdict on, and store the file | 8 GB in moderation's Raft state, and a queue of polls that a flood of genuine replays fills | The first poll follows the filing, and so marks it. Moderation also learns when the upload arrived |
| Read through the mix, as a member | The same | Nothing new, but moderation needs a member's session, and a photo takes 25 s |
| **Read when a moderator asks** | A row of 74 bytes for each reporter | That some upload was a copy |

The first design was the poll, with dummy polls for the filings without a file. Dummies do not help: only a real address is ever found, and its first poll dates the filing.

Reading on request loses the file when the chunks expire, 32 days after their upload. That is about when a case that was closed in time is deleted.
So only the cases that are 4 days overdue have their files copied into the replicated state, within 4 GiB.

## Many wrong copies

A limit on the copies of a case would let a sender fill it first. So there is none. The search probes one random chunk of each copy, up to 1,024 in a call, and downloads only those that it finds.
`TestMissingCopyCostsOneAddress` passes 5,000 missing copies in at most 15 calls. Copies whose report has a priority token come first. No copy is remembered as wrong, because the exit could cause that once and for all.
