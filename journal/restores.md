# Restores and second copies

## The problem

A profile can be older than what it has sent. An independent check found three cases. A restored backup silently lost the member's newer
sent messages, contacts and groups, undid blocks and revocations, and broadcast an old name. A directory restored from a file copy lost
4 of its next 6 messages, because it reused ratchet positions. With two copies running, direct messages split between them.

## Messages that do not decrypt

| Option | Result |
| --- | --- |
| Only start a new session, as before | Everything sent until the other side reads the reset is lost |
| Send the text again as a new message, inside the ratchet | It has two tags, so it can be reported twice. With two copies running, each cannot decrypt the other's repair, and asks for it, without end |
| Send the whole evidence again, trailer included | Unsound: whoever knows a seed can forge the sender binding, so a contact could pass off a third member's text as its own |
| **Send the payload, outside the ratchet, and verify it against the head that the recipient read itself** | Same ID, round and tag. It costs the sender 32 stored bytes per text |

The third option was the first design. It was dropped on reading that a report omits the sender binding, and why.

The same forgery would let a contact return a text that the member never wrote. So half of a direct text's seed is a MAC under the author's
identity key. Deriving the whole seed would need no storage, but a later thief could then test guesses of the text against tags that the entry saw.

The contact also chooses the ID of a recovered text, and could take that of a group post which the member has not read. Checking that the
envelope looks like a ciphertext only lowers the odds. Instead the recovered text gives way, and gets a new ID.

The first answer format sent the contact's name and timer as a separate ratchet message. On paper, that loops between two copies, so they
are part of the answer. `TestTwoRunningCopiesBothSaySo` counts 0 writes in 500 idle rounds.

## Settings

Contacts cannot return a block or a revocation, and a profile cannot ask a contact whom it has forgotten.

| Option | Result |
| --- | --- |
| Ask the member to review everything | Recovers nothing. Kept only for what a log can lack: the outbox, the links and the name |
| Let the entry report two connections of one member | Misses copies that run in turn, and file copies. The entry could also lie |
| Log every sent message too | Doubles the cost of sending |
| **A private channel of changed settings, with one entry for each run** | One write and one read per run and per change. No heartbeat: a copy answers each new run once |

Each transaction compares the settings with their previous values, so no feature logs its own changes. A comparison once per round would
miss a request that arrives and is answered within the round.

A fixed log key would give a thief the keys of groups that the member has since left. The key is a daily hash chain instead. A profile
from before the log starts the chain at zeros, so that its old backups can read it, and so has no such protection.

The seeded model test then showed that files copied during a run noticed nothing. An entry now also follows direct texts, at most every 10 minutes.

Deleted conversations are not replayed: members restore backups to get them back.

## Not done

Stopping the older copy would let a thief stop the owner. A new passphrase seals the same database key: replacing that key means
replacing two files atomically, and would not protect a copy that was already taken.
