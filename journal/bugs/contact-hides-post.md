# A contact could make a reader drop another member's post

A model that wrote none of the code found this on real processes, testing hostile inputs.

**Cause.** One set of received IDs served all conversations, and a contact could add to it by copying a post's bytes to the direct channel.

**Fix.** A mark from a contact's channel, or on a text whose ID a contact chose, counts only in that conversation.

**Cost.** 16 bytes in each such mark.

**Test.** `TestContactCannotHideAnotherMembersPost` in `client`, which fails without the fix.
