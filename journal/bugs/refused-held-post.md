# A restore marked a post `delivered` that the group had refused

A model that wrote none of the code found this by reading.

**Cause.** A held post counted as delivered once its author read it from the channel, before the group's rules were applied.

**Fix.** It is judged as any other post is, and otherwise stays `held`.

**Cost.** None.

**Test.** `TestHeldPostThatTheGroupRefusedIsNotDelivered` in `client`, which fails without the fix.
