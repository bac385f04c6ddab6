# An entry clock before the genesis silenced its members

**Found by** a model that wrote none of the code, testing the operator's tools.

**Symptom.** The entry's clocks were set to before the genesis for 8 s, and then corrected. Rounds committed, but every running member stayed `online`, and neither sent nor read until its restart.

**Cause.** By that clock the first round closed hours later, so the session scheduled its next send for then. It samples the clock only when it sends.

**Fix.** While the clock precedes the genesis by over `round_timeout`, the session schedules no slots, and pings once in each round interval.

**Cost.** Those pings.

**Test.** `session.TestEntryClockBeforeTheGenesisIsSampledAgain`.
