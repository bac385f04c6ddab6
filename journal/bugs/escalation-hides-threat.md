# An escalated case hid a threat

**Found by** a model that wrote none of the code, testing the pages.

**Symptom.** A sender with an escalated spam case and an open threat had the row "Spam, Escalated", and a junior read that only a senior could close it.

**Cause.** A row showed only the first case, and escalation and priority precede the category.

**Fix.** A row also has the sender's highest category and first open case. Juniors get that case, and `hush mod queue` prints that category.

**Cost.** Two new fields in `SenderGroup`. A row reads two more cases, and each case with priority.

**Test.** `browsertest.TestEscalatedCaseHidesNoThreat`.
