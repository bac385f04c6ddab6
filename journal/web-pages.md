# The web pages

## Problem

Two live pages, with no build step, that show hostile text, keep the focus and the scroll position during updates, stay quick
with 100,000 messages, and leak nothing that the protocol hides.

## Rendering

| Option | Result |
| --- | --- |
| Replace a subtree on each event (on paper) | Loses the focus, the selection and half-typed input |
| Update code for each event kind (on paper) | A second copy of the client's rules for ordering, expiry and unread counts |
| A hand-written reconciler (`dom.js`, until release 53978871) | 100 lines, with unchecked attributes and no components. So forms and switches kept their state in the document and in global maps, and every row was diffed at each event |
| Preact with JSX and a bundler (on paper) | A committed bundle that nobody can review, or Node.js in every Go build |
| Preact with htm (on paper) | TypeScript cannot check a template string |
| **Preact's `h`, with the package's own files copied into the assets** | 16 KB. `npm run check` compares the copies with the pinned packages. No code parses markup, and Trusted Types enforces that |

Preact's type of `h` accepts any attribute, so `vendor/preact.d.ts` narrows it. That matters because `spellcheck: 'false'` and `translate: 'no'`
become true as properties, which would upload text, and `false` in a `data-` attribute becomes the string "false".

The page still never edits its copy of the profile. An event names a conversation or a list, and only that is loaded again. A change of a contact's
name or of a block reloads everything, because it shows in conversations that get no event.

## Long histories

The page holds a screen of messages, and 30 more on each side. Scrolling, search results, quotes and the first unread message all
use that one query. A list that only grows (on paper) cannot jump to an old search result. The client gained `Page.AfterID` for this.

`BenchmarkLongChat` scrolls through 10,000 messages at 390 × 844, and then types. The machine's load average was 10 to 140.

| Window, with memoized rows | Longest task | The same with `-slowdown 4` |
| --- | --- | --- |
| 100 on each side of the first visible message | 70 ms, and 16 tasks over 50 ms (1 run) | 542 ms, and 261 tasks over 100 ms (1 run) |
| **30 on each side of the screen** | No task over 50 ms (3 runs) | 146 ms, and 49 tasks over 100 ms (1 run) |

At `-slowdown 4`, a render took about 3 ms for each new row, and a load added up to 28. Scrolling now adds at most 10 (`trimHistory`).
Five concurrent pairs of runs had 1,500 messages, at load averages of 60 to 270. A sixth timed out.

| New rows in a render | Tasks over 100 ms | Longest task, in ms | Whole run, at 400 pixels a frame |
| --- | --- | --- | --- |
| Up to 28 | 2, 6, 0, 44, 19 | 115, 127, 98, 456, 147 | 14 to 24 s |
| **Up to 10** | 0, 0, 5, 23, 4 | 75, 99, 154, 395, 182 | 21 to 30 s |

So long tasks became rarer in four pairs, the longest did not reliably shrink, and a very fast scroll waits longer for rows. It needs a run on an idle machine.

The smaller window exposed an old gap: a late disappearing text above it was marked as read. An unloaded first unread message now counts as one.

The next table is from the window of 201 messages and `dom.js`. It was measured in headless Chromium 156, from the input to the text in the document, with an encrypted profile of 120 conversations, one of which had
100,000 unread messages with evidence. Other work overloaded the 32-core machine in both series, so these are upper bounds. The harness was temporary.

| Step | Load average 420 to 780 | Load average about 600, with the other browser tests running too |
| --- | --- | --- |
| Unlock, key derivation included, to the list of chats | 0.91, 0.92, 0.93 s | 2.6, 3.0, 5.1 s |
| Open the long conversation | 0.19, 0.30, 0.52 s | 1.1, 1.7, 2.4 s |
| Search all messages | 1.6, 1.7, 1.8 s | 4.7, 5.5, 7.1 s |
| Mark all as read (one run) | 13 s, in batches of 500 | 15 s, in one transaction |

The last row was a wrong guess: `MarkRead` looked cheap, but it held the client's mutex throughout, and the missed rounds would show the entry that
much was unread. Batches do not make it faster. They let rounds run in between.

## Choices made for privacy, all on paper

- **The schedule does not follow tab visibility.** A notification brings the member back to the tab, so a switch to the foreground would tell the
  entry when a message arrived. The browser test asserts that a whole session calls neither `setBackground` nor `boost`.
- **No routes in the URL.** A conversation's ID is the same for all of its members, and browser history is unencrypted and often synchronized.
  Back and reload use `history.state` instead, which holds only the view and a key derived from the ID.
- **A random port.** On a fixed port, another local user could install a service worker while Hush is stopped, and later read the token. The cost is
  that the browser forgets the notification permission, and that preferences live in a file.
- **`hush ui` does not start a browser.** The token would be in the browser's command line, which other local users can read.
- **Reading needs focus and input in the last minute.** Otherwise an unattended page would start a disappearing threat's timer.
- **The report dialog holds the evidence,** so a timer that ends while it is open cannot void the report.
- **`<bdi>` is not enough,** because a U+2069 in the text ends the isolate. Bidirectional controls are always marked. Joiners and variation selectors,
  which emoji need, are marked only in evidence, and evidence travels as bytes because JSON replaces invalid UTF-8.

## Drafts, tabs and group names

Members lost drafts on a reload, could not open a second tab, and saw groups called "New group". The alternatives were rejected on paper.

- **Drafts stay in the process's memory.** Browser storage would write their text to disk unencrypted. A draft survives Back and a reload, and is lost
  when `hush ui` stops.
- **A new tab asks for the whole address.** Tabs could pass the token to each other, but a browser identifies the page only by its host and port.
  On a reused port, another program's page could ask an open tab for the token.
- **A remaining admin must adopt a group's name.** New members get the name from the admin who chose it. Another admin's client could repeat it
  automatically, but would then frank text that its member never chose, and that member could be reported for it (I2). So it takes **Adopt this name**.
- **A pending group has no name,** because links carry none. The member can give it a local name until an admin's arrives.

## Checks

axe-core ran on 23 screens, each at two widths and in both themes. It found one fault, now fixed: the phone's chat list had no main landmark.
It ran again on every screen of the browser tests after the move to Preact, and found a scrolling text without a tab stop, which now has one.
Nobody has tried the pages with a real screen reader, and the Spanish is model-written.

## What a member's trial found in the newer features

| Fault | Cause | Change |
| --- | --- | --- |
| A threat that was edited into a greeting was reported as the greeting, and a photo with an edited caption without the photo | The page chose a version for the member | The member chooses among all versions. None is preselected, because reporting several can suggest who reported |
| A forwarded photo kept its first sender's preview, which the forwarder may never have seen | The client copies the renditions, and the web app's has no decoder | The page encodes a received photo again |
| A screenshot of 1,080 by 14,000 pixels became illegible | A photo's side is limited to 2,048 pixels | The page sends overlapping slices |
| A link without approval announced each request | A request stays listed until its member is added | `Request.IsAutomatic`, which the page omits |
| A reinstated member never saw the answer | Only the suspension's banner opened the appeal | A banner and the settings open it. A stored flag was rejected, because the page's settings are not encrypted |

`TestOrganizerTools` and `TestAttachments` had covered only `hush ui`. They now run the built app, and `hush ui` under the race detector.

With these features, `BenchmarkLongChat` on 1,500 messages had no task over 100 ms (longest 76 ms), and 47 at `-slowdown 4` (longest 211 ms), in one run each at a load average of 70.
Rendering was 2.7 of the 8.9 s that the profile counted as busy, and half of that was layout. No script stood out, so nothing was changed.
