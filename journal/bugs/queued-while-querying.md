# A text stayed `queued` through an outage

**Found by** a model that wrote none of the code, running the browser tests under load.

**Symptom.** `TestOutageIsShownAndFailsNoMessage` timed out twice: a text never became `retrying`.

**Cause.** After four refused writes the client [only queried](unlimited-retries.md), and only a write's receipt ended `queued`.

**Fix.** A query of such a fragment that has a receipt and no answer makes its text `retrying`. The first fix ignored the receipt, so a text that the entry only refused became `retrying` too. `TestOnlyEvidenceFailsAMessage` showed that.

**Cost.** None.

**Test.** `client.TestTextWithoutReceiptsIsRetryingOnceItIsOnlyQueried`.
