# A member who was away for 31 days never saw a warning

**Found by** a model that wrote none of the code, testing the core under faults.

**Symptom.** The reporter and the history said "warned", and the member had no notice.

**Cause.** The suspension list dropped a warning after 30 days.

**Fix.** Older warnings stay in the list. At first, those beyond 20,000 rotated by the minute, lest the list outgrow a message. Since the list has [pages](../suspension-deltas.md), it holds them all.

**Cost.** The entry can always tell who was ever warned, and a restored profile can show an old warning again.

**Test.** `state.TestOlderWarningsStayInTheList`.
