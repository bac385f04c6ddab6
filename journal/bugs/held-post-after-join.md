# A held post that was retried after a new join was `delivered`, and nobody showed it

A model that wrote none of the code found this on real processes, testing groups.

**Cause.** The retry wrote the stored envelope, which the previous membership's author key had signed.

**Fix.** If the roster lacks that key, the retry sends the text as a new post.

**Cost.** A member who had the earlier envelope shows the new post too.

**Test.** `TestHeldPostIsShownAfterANewJoin` in `client`, which fails without the fix.
