# A text stayed `queued` through an outage

**Found by** a model that wrote none of the code, running the browser tests under load.

**Symptom.** `TestOutageIsShownAndFailsNoMessage` timed out twice: a text never became `retrying`.

**Cause.** After four refused writes the client [only queried](bug-unlimited-retries.md), and only a write's receipt ended `queued`.

**Fix.** An unanswered query of such a fragment makes its text `retrying`.

**Cost.** None.

**Test.** `client.TestTextWithoutReceiptsIsRetryingOnceItIsOnlyQueried`.
