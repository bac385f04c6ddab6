# A merge sent later posts to a removed member, repeated a removed admin's removals, or never ended

A model that wrote none of the code found all three on real processes, testing the merge of forked groups.

**Cause.** The merge assumed that each removal on the abandoned branch would be repeated, whoever had made it. A member also awaited that when it asked through a link.

**Fix.** A removal is repeated only if its author is an admin on the prevailing branch. Posts that a reverted removal preceded are held, unless their author first repeats it. A link always adopts.

**Cost.** Such posts need a retry.

**Test.** The tests of `client/group_merge_test.go`, which fail without the fix.

**Later.** [Certified rounds](../group-resolution.md) replaced the merges. The same tests check their result.
