# A member who was away for 31 days never saw a warning

**Found by** a model that wrote none of the code, testing the core under faults.

**Symptom.** The reporter and the history said "warned", and the member had no notice.

**Cause.** The suspension list dropped a warning after 30 days.

**Fix.** Older warnings stay in the list. Keeping them all would let the list outgrow a message, which would stop suspensions too. So beyond 20,000, each new version holds one part, chosen by its minute.

**Cost.** Up to 1 MB in each list. The entry can always tell who was ever warned, and a restored profile can show an old warning again. Beyond 20,000, a member must be online while their part is listed.

**Test.** `state.TestOlderWarningsStayInTheList`.
