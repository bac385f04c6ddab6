# Refused joins could exclude other sources for days

**Found by** a model that wrote none of the code, reading the entry. It was not run on real processes.

**Cause.** A frame of up to 256 joins was checked against its source's limiter once, and charged for each refusal afterwards. Concurrent frames all passed the check, so the debt had no bound, and it is repaid at 2 a second. About one in 1,024 addresses shares that limiter.

**Fix.** The debt is at most one frame's, which is about two minutes.

**Cost.** A source that sends concurrent frames can repeat that every two minutes.

**Test.** `TestRefusedJoinsExcludeASourceOnlyBriefly` in `internal/role/entry`.
