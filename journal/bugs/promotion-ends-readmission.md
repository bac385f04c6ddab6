# A later promotion ended a readmission

**Found by** a model that wrote none of the code, testing [the fix](readmission-keeps-absent-member.md) that caused it.

**Symptom.** A member was readmitted after a discarded removal. It or an offline member was then promoted. The offline member dropped or removed it on returning, and so did a restore of its own profile.

**Cause.** Readers judged its old statement that the membership had ended by the roles at the time of reading.

**Fix.** They ignore the author's promotions after the removal, and their own after the statement.

**Cost.** None.

**Test.** `client.TestLaterPromotionDoesNotEndAReadmission`. Its variant `restored target` fails without the fix. The other two cases showed only on real processes, where they now pass.
