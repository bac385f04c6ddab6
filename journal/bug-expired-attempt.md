# A post is shown twice when its author returns after a month

**Found by** a model that wrote none of the code.

**How it showed.** The author quit before the acknowledgement, and wrote the post again 34 days later.

**Cause.** The answer `absent` for an expired record was taken as never stored.

**Fix.** The text becomes `held`.

**Cost.** The member must retry it, and a reader who has deleted the first copy then sees it again.

**Test.** `TestExpiredAttemptIsNotWrittenAgain`.
