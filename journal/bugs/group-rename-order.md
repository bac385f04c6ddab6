# The earlier of two renames could win, and a new member could keep the previous name

A model that wrote none of the code found this on real processes, testing groups and everyday use.

**Cause.** Names applied in mailbox order, and a round shuffles its writes. A new member ignored a repeated name if its welcome had one, although the welcoming admin may not have read the newest rename.

**Fix.** One admin's renames count in the order of their sequence numbers. A welcome and a repetition carry the round of the rename, and the later round wins.

**Cost.** A new field, which earlier releases ignore.

**Test.** `TestLaterRenameOfAGroupWins` and `TestNewMemberGetsTheRenameThatItsAdminHadNotRead` in `client`, which fail without the fix.
