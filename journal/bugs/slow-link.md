# Nothing was sent over a slow link

**Found by** a model that wrote none of the code.

**Symptom.** From a round trip of 0.8 s, `hush send` without a running client never sent. At 4.5 s, a running client was online and sent nothing.

**Causes and fixes.** Four timeouts ignored the link.

| Was | Is |
| --- | --- |
| The Welcome had 450 ms, because no round trip had been measured | The handshake's duration is the first sample |
| A submission left a whole round trip before the close, and arrived before the entry would hold it | Half a round trip, plus a margin of at most 500 ms |
| The dial and the handshake shared 10 s | The dial has 10 s for each of its round trips, and the handshake 15 s |
| A one-shot command had 10 s | 10 s, plus four times the wait for its first received byte |

**Live reads** work at a round trip of 1.2 s. An offer expires after 2 s, so at 2.5 s a member connected, and cost four hops their shares, although no query could arrive in time. Such a member now does not connect (`TestLiveReadsOverSlowLinks`).

**Cost.** If every replica accepts connections and stays silent, the client reports `offline` 5 s later, and a one-shot command waits 15 s.

**Test.** `session.TestSlowLinkSubmitsOnItsFirstConnection`, from 0.1 to 5 s, and `membercli.TestOneShotTimeoutFollowsTheLink`. Before, the client dialed 9 times at a round trip of 1 s.
