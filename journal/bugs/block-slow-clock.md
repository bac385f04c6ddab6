# A text from during a block appears after the unblocking

**Found by** models that wrote none of the code, testing direct chats, the page and restores of the servers.

**How it showed.** The member's clock was slow, or the computer had slept. Or the blocked contact's client queued the text, or wrote it again after a restore of the servers, and it was stored after the unblocking.

**Cause.** That clock dated the end of the block, and a text was judged only by the round that stored it.

**Fix.** On connecting, the client dates each change by the current round less the local time since. The correction for a fast clock no longer trusts the session's clock, which stops during a sleep. A text or a request is also judged by the round in its sequence number, if its author marks that `is_dated`: the author's clock agreed with its last receipt. Without that mark, a slow sender would lose texts from after the block.

**Cost.** 3 bytes in each text, so one record carries 412 bytes of direct text. A text of an earlier release, or from a wrong clock, is still judged only by the round that stored it.

**Why no fix exists for a wrong clock.** Suppose that an offline sender's clock is set back an hour, and the sender then writes a text during the block. Its client observes the same as one that wrote the text an hour earlier, before the block, and whose clock was set back afterwards. The second text must be shown. An earlier release's text has only that clock's date, with no check against a receipt.

**What the recipient does instead.** It cannot tell the two apart either, so it collapses an undated text if a block lies between its date and its round. The history has an event, from which the member can show the text. That loses no text, and shows none unasked (`TestUndatedTextAroundABlockIsCollapsedUntilItIsExpanded`).

**Test.** `TestSlowClockDoesNotShortenABlock`, `TestSlowSessionClockDoesNotShortenABlock`, `TestTextQueuedDuringABlockIsNotShown`, `TestTextFromABlockIsNotShownAfterARollback` and `TestSendersSlowClockHidesNoTextAfterABlock`. In a browser, `TestTextsQueuedDuringABlockDoNotAppearAfterIt`.
