# A removed member posted and read for 72 s, if another change preceded the removal

A model that wrote none of the code found this on real processes, testing groups.

**Cause.** A post on a superseded channel was judged by the next version only, and a removal closed only the current channel.

**Fix.** A post is judged by every version that precedes its round, and waits until those changes are read. A removal closes all channels.

**Cost.** Such a post can wait for one more read. A modified client can still decrypt a post that races with its removal.

**Test.** `TestRemovalAppliesToEveryEarlierChannel` in `client`, which fails without the fix.
