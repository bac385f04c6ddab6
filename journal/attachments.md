# Attachments in the client

## The problem

The [transport](uploads.md) could move a file, but no message referred to one. The client has many rules for texts: order, timers, blocks, restores, resealing and retransmission. A file must follow all of them.
And `low` reads 3,072 bytes every 2 s, so a photo of 150 KB took 98 s against a target of 75 s. [docs/attachments.md](../docs/attachments.md) describes the result.

## A new kind, or a text with a file

| Option | Result |
| --- | --- |
| A new `ContentKind` in Go | About 25 places tested for `KindText`, and each later feature would have to remember files |
| **Kind 6 on the wire, which parses to `KindText` with an `Attachment`** | No rule changed. Edits and deletions, which were written at the same time, needed a check each where a file is fetched, forwarded or shown |

## Where the bytes live

A message's ID changes when it is resealed, and its row is deleted and inserted again in several other cases. A key that derives from the locator or the digest would let one sender's message share, and so erase, another's file.
So a file has a random local ID in its row, and is erased at the end of a transaction that deleted the row and did not insert it again.

A report's copy is a second file. Reference counts would save its bytes, but reports are rare, and a copy has its own seed and progress anyway.

## Downloads

The session had a blocking `DownloadRendition`, with one goroutine for each file. The client does not use it: it could not change a priority when a chat opens, would check a block only at the start, and cannot run in the sequential simulation.
A download is now the last flow of the client's scheduler. The session's version remains for the load generator and the store's tests, and should go once those use the client.

## A photo within 75 s

75 s on `low` are 37 pages, of which the preview takes 3.

| Option | Result |
| --- | --- |
| Use all of a page | It has 3,121 bytes, of which 3,072 are the file's: under 2% |
| More read slots | More traffic for every phone, all the time |
| Read chunks in the idle write slots, whose replies have 1,055 bytes | Up to a third faster (computed). But a write round would wait for the chunk store, and could no longer repeat its replies exactly (I5) |
| A preview of 12 KB | 4 pages, or 8 s |
| **A photo of 34 pages, and a preview of 3** | 74.0 s and 6.0 s, measured. One of 150,000 bytes takes 104 s, its preview included |

### What that costs in legibility

Three letters were rendered as full pages of English words at 300 dpi, and put on a textured table in a photo of 3,000 by 4,000 pixels, with blur, noise and uneven light. Tesseract read 99.4 to 100% of their words.
Each was then scaled, and encoded by libjpeg with the standard tables, at the highest quality that fits. The cells give the share of words at 12; 10; 8 points. OCR only stands in for a reader, and no real photo of a letter was tried.

| Long side | 104,448 bytes | Quality | 150,000 bytes | Quality |
| --- | --- | --- | --- | --- |
| 1,024 | 99.4; 96.6; 59 | 48 to 56 | 99.9; 97.8; 88 | 73 to 78 |
| 1,280 | 99.1; 96.5; 64 | 24 to 29 | 99.9; 99.2; 93 | 47 to 55 |
| 1,600 | 99.6; 93.7; 52 | 12 to 14 | 100; 98.9; 91 | 24 to 29 |
| 2,048 | 94.3; 81.5; 15 | 5 to 6 | 99.9; 99.0; 90 | 11 to 14 |

So the encoder gives up pixels before it goes below quality 25. The first guess was that the smaller size would cost nothing. It costs little for a letter, and a third of the words in small print.
`--detailed` therefore allows 11 chunks, the most that has the same upload size class.

Go's encoder has no optimized Huffman tables and no progressive mode, which were not tried. A size class of 8 slots would fit the usual photo, and save a third of its upload, but would separate detailed photos from the others.

## An upload that is too old

The plan was to upload again after a day. But the store keeps a repeated chunk's first expiry, so that alone changes nothing, and the client would repeat it for ever.

| Option | Result |
| --- | --- |
| The store renews a repeated chunk | A second copy of the bytes, under a later round, and a reply that depends on the attempt |
| **A new seed, and a new sealing of the message** | It reuses the outbox's rule for an outdated name, which needs proof that no recipient has the message |

## Forwarding

A sender chooses a photo's preview, placeholder and name freely. `ForwardFile` copied them, so a forwarder who had seen only the photo was reportable for a threat in its preview. The page avoided that by encoding the photo again, which lost detail.
A voice note's name, which the page never displays, had the same fault.

| Option | Result |
| --- | --- |
| Refuse photos, and add a function to package `photo` | The obvious call fails |
| Link the JPEG decoder everywhere | The web app grows, for a decoder that the browser has |
| **Keep the photo's bytes, and derive the rest from its pixels** | Go's decoder does that, outside the profile lock. The web app's build has none, and its page uses the browser's |

## What others can make a profile store

The upload budget does not bound a recipient's storage: a message can name chunks that already exist, so one record made each member store a further 512 KiB.

| Option | Result |
| --- | --- |
| Skip a download whose digest the profile holds | A sender and the exit could test who has a given photo. A flooder can also cycle through a group's earlier photos |
| Download it, and store it once | It needs reference counts, and bounds nothing |
| Evict the oldest files whose reporting window has ended | A flood would erase the only copy of last year's eviction notice |
| One budget for the profile | One member could end the automatic downloads of everyone's photos |
| A budget for each author, without expiry | A steward's photos would stop for good after 290 |
| **512 MiB for the profile, and 32 MiB in 30 days for each author** | Nothing is erased. Spending the first takes 16 authors, or one for 16 months |

The charge is made at the first read, not at the request. Otherwise the files of a backlog's first messages would take the budget before the later messages' previews.

## What the model found

`TestModel` has two mixes with files. 4 of the first 120 runs lost one: a restore of every server erased an upload, and its sender had no reply from those rounds, or only earlier ones. Such a restore announces nothing.
An upload inside a gap of 30 s between committed rounds now counts as lost. Any gap would do, but the entry can abort single rounds, and only a real upload would be repeated. 480 runs then passed.

Reading the code again found a download that waited for a result which had been dropped, and a crash if every page was saved before the last result. Decoding a library's test images beside Pillow showed that lossy WebP lost contrast.

The metadata library, also in its version 1.2.1, rejects a WebP's Exif chunk that starts with JPEG's header, as libvips writes it. `Prepare` now extracts that chunk with `x/image/riff`, and the library reads it as a TIFF.
A screenshot of 540 by 7,000 pixels became 158 wide, because a side is limited to 2,048. `Prepare` now returns parts, by the page's rule. A separate function for that would have left the obvious call illegible.
`hush send` first handled each part as a command of its own. It printed several JSON values, and without a connection it waited 10 s for each part: 106 s for 10. It now waits once, and prints one object, whose shape does not depend on the image.
