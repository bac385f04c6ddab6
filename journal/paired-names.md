# A first post and its author's name in one record

## Problem

A name must be reportable against its author, so it needs that author's tag, and an onion has one tag. In a group of over 16, a member's first post after a change therefore brought a second record.
When anyone in a group of 1,000 posts, nearly every post is a first one: 5 posts a second were 9 records, of the 10 that a member can read, and the p99 was 3.6 s.
After a real join, the post also waited for that record's acknowledgement. The benchmark's groups are made in memory, which hid that wait.

## Options

| Option | Result |
| --- | --- |
| Send the name when the channel is idle | Fingerprints throughout a meeting |
| A channel for names, read with spare slots | The same number of records, and another channel to probe and retire |
| Frank the name earlier, and attach that evidence | A trailer is nearly a record, and its holder can forge the sender binding |
| Sign the name with the member key | Anyone could prove to an employer whose name it is |
| Put the name in the text's content | A report of the name would disclose the post, and its evidence would outlive the post's deletion |
| Derive the text's seed from the name | The text's report is unchanged, but the name's still needs the text |
| **A tag on two salted digests** | Chosen. Each report opens one, with 49 more bytes. The hops are unchanged |

The two reports share a tag, so the opening is part of the case's ID. Otherwise a report of the name would make one of the text a repetition.

**The form of a report was a new leak.** If only first posts were pairs, moderation would learn that a reported text is a group's post. So every text is a pair, with an empty second content if it has no name.
The salts and the seed come from the 32 bytes that a payload already had, so the cost is a flag of 2 bytes. Texts for a contact or a group that may still run the first release are franked alone.

Each text carries the name and the proof until one is delivered. Making later posts wait for the first would cost a round trip, and would need a rule for its cancellation.
A text that was queued before a change has a proof for the wrong version, so it still waits for a separate announcement.

## Measurements

A first post is one write, and is shown with its name in the round that stores it (`TestFirstPostCarriesItsAuthorsNameInTheSameRecord`).
These runs shared 20 cores with other work, at a load average of up to 380. None had a violation.

| Workload | Target | Runs |
| --- | --- | --- |
| `simultaneous-answers`, the slowest | 6 s | 4.6, 4.0 and 4.5 s. The floor is 3.7 s of reads. One run of the earlier code took 4.0 s |
| `large-group`, p99 | 2.5 s | 1.42, 1.37 and 1.23 s. Three earlier runs, in which the overloaded machine made offers 1.0 to 6.7 s late (p99), gave 40.6, 2.9 and 4.1 s |
