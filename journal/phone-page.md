# The member's page on a phone

## Problem

A newcomer needed a computer and two long codes. The page had mouse-sized controls, an ID beside every name, and no way to lock or move a profile.
Rejected options were judged on paper, unless a row says otherwise.

## The join link

| Option | Result |
| --- | --- |
| A new binary code with both payloads | Slightly shorter, and every place that takes an invite or a group link needs a second parser |
| Both codes in any text mean "join both" | `hush join` with a pasted flyer would send a request that released versions did not send |
| **A versioned marker, and then the two existing codes** | Each existing parser finds its part. Only the marker causes the request, and a truncated link is refused before its invite is used |

The QR code has the URL in byte mode and the codes in alphanumeric mode, which takes 5.5 bits for a character instead of 8.

The scanner uses only the library `qr`, loaded on demand. `BarcodeDetector` is missing from Safari and from Chromium on Linux, so it would be a
second path that no test runs. The tests scan the page's own QR code from a screenshot, and through Chromium's fake camera. No real camera has been tried.

On iOS an installed app shares no storage with Safari. A `start_url` with the fragment would keep the invite in the home screen's bookmark, and
open it at every start. So the clipboard carries the link, or the member scans it again.

## Names

An ID appears where two names have the same skeleton: NFKC, without case, accents and punctuation, with Cyrillic and Greek lookalikes, digits, "rn"
and "vv" mapped. A name that the table cannot judge always has an ID. Unicode's whole confusables table would add to every first download.
The flag is on the member, so earlier posts under another name get the ID too.

Comparing only the names on the screen fails, because an impostor picks somebody who is silent. So the page also loads the roster's and the history's
names, at each opening and whenever it sees a new name. It cannot flag a copy of a name that the member has never received.

## The screen lock

| Option | Result |
| --- | --- |
| Reload the web app, which drops the keys | Queued messages stop, the entry sees each idle period, and `hush ui` has no equivalent |
| An overlay in the page | A reload or a second tab removes it, and an idle tab cannot know that another is in use |
| **`memberapi` refuses calls and redacts events** | One lock for all tabs and both transports. The keys stay in memory, and the settings say so |

The timeout uses the wall clock, because the monotonic one stops while a phone sleeps. It is checked before each report of activity, so the tap
that wakes the phone does not renew it.

## Moving

| Option | Result |
| --- | --- |
| Save a backup, and ask the member to stop | Both copies run until they do |
| Erase after the download | A browser does not say whether a download was kept |
| A marker that `Open` refuses | A third state of the store, which an older program ignores |
| **Replace the profile with its backup** | No program can run the old copy. The file can be saved again, and cancelling or moving back is an ordinary restore |

The backup takes the profile's passphrase after checking it, because a mistyped new one would make the only copy unreadable.
The cost is that the new device shows a restore's notices, and pauses its links.

## Wrong guesses

- Lifting the finger after a long press clicked the menu item that had appeared under it. The page now cancels that `touchend`.
- A jump of the test network's clock by 33 days did not cause "Post anyway". The entry replays its last 16 rounds, so the member had missed none.
  The test now lets 20 rounds pass.
- The tests of `is_after_removal` and `is_behind` add the field to real responses. The first needs servers that lose a removal, which the client's simulation covers.
