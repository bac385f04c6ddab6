# A text from during a block appears after the unblocking

**Found by** a model that wrote none of the code, testing direct chats.

**How it showed.** The member's clock was slow, or the computer had slept.

**Cause.** That clock dated the end of the block.

**Fix.** On connecting, the client dates each change by the current round less the local time since. One case is open: a text that is written during the block and stored after it. Only its sender's clock dates that, and a slow one would make the recipient discard later texts.

**Cost.** One more record in the profile.

**Test.** `TestSlowClockDoesNotShortenABlock`. `TestTextQueuedDuringABlockIsNotShown` is expected to fail.
