# A group got a name that its admin had replaced

**Found by** a model that wrote none of the code.

**Symptom.** An offline admin renamed a group twice. Every member showed both names. A group that was renamed before its first welcome sent its first name too.

**Cause.** A rename replaced the earlier intent, but not its queued post, and a welcome carried the name until the admin had read its rename back.

**Fix.** A rename removes the queued posts with a name of the group. While it is pending, no welcome or repetition carries the previous name.

**Cost.** If that rename then fails, a member who was added meanwhile sees no name until the next rename.

**Test.** `client.TestReplacedGroupNameIsNotSent`, which fails without the fix.
