# Hints, fragments and the outbox

## Problem

A reply holds one record and a member has two slots per round, so a wasted read costs half a round of
capacity, and a read that is discovered late costs a whole round of latency. Text competes with headers for 512 bytes.

## Counting writes from hints

| Option | Result |
| --- | --- |
| One hint per channel and round; learn the count from the first reply (on paper) | A second fragment costs an extra round, and equal hints tell the entry that they are not dummies |
| Hints 0, 1, 2 and so on, until one is missing (on paper) | One dropped onion hides all later writes of the round |
| 16 independent hints, all tested (chosen, and [later cut to 4](dummy-hints.md#rounds-of-500-ms)) | Reads equal writes. About 0.11 µs per channel and round with AES and a 4,096-bit filter; a day for 100 contacts takes 1.1 s |

The first design had a period offset in the hint, so that a late retry could go to its old address. An offset of one byte runs
out after 42 hours, so a second mechanism was needed anyway: query the old address, and move only after an authenticated absence.
That mechanism alone is enough. It costs one round when a retry crosses a period boundary. It also makes the order of a channel's
records equal to their order in time, which groups rely on. The freed byte marks daily mailboxes and separates several writers' hints.

## Bytes

An AEAD with a nonce would take 28 bytes of each record. Using the SIV tag as the write ID takes none, and makes retries identical
without stored randomness. The message ID is a hash of the envelope, so it takes none either. 416 bytes of text fit one record.

Fragments with `(message ID, index, count)` were rejected on paper: on a link or a group, another writer can inject a fragment with
the same ID, and the sender then sees `delivered` for a message that nobody shows. Signing each costs 64 bytes. A hash chain costs 16.

## Evidence for `failed`

Tracking a refusal or an abort for each attempt was rejected on paper. A refusal is unsigned, and a crash loses outcomes, so the
query is needed in any case. The outbox therefore keeps one number per fragment, the round of its last attempt.

The sender must check a trailer exactly when the recipient does. Checking those of later fragments, which the recipient cannot, would
report `failed` for a message that is shown.

## What went wrong

- When two members added each other, one's first message could be read before its request, and was lost because its session used a
  link's prekey. A test found it. The initial header now has one byte that selects the prekey.
- A long message whose head was stored more than 30 days before its last fragment was `delivered` but not showable. It now fails.
- Removing the query before a move, the duplicate check, the age check, the posting lag check or the channel binding each makes a test fail.
