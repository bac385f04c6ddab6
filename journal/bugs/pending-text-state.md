# A text from before an acceptance was delivered and not shown, or failed and shown

**Found by** a model that wrote none of the code, testing clients on a real cluster.

| Trigger | Cause | Fix |
| --- | --- | --- |
| Two requests, over a day apart, are read in reverse order. Or the recipient adds the sender before it reads an old request | The first request to be read or sent set the oldest timely round | The earliest stored request sets it. Once the sender has been told that round it stays, and older texts fail |
| The sender's link was revoked, and its offer is accepted over a day later | The first probe followed the sender's answer, and reached back only a day | Accepting an offer probes from the offer's round |
| The recipient declines, and adds the sender later | A probe reads a whole day, but the sender was told the probe's own round | The sender is told the oldest round that is both read and timely |
| The recipient declines, adds the sender through a revoked link, and writes | A text ended the handshake, and nothing told the recipient where to probe | A sender who has written answers with its state |
| The sender asks again before the recipient has judged its texts | The new request replaced the round from which texts can fail | The sender keeps each earlier handshake's rounds for 30 days |

The same model found the last two while testing the first three fixes.

**Cost.** One read for each day of an accepted offer's age, and at most one more control message in a handshake.

**Tests.** `client/contact_pending_test.go`. Each fails without the fix.
