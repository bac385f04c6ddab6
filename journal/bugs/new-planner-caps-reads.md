# A new leader of the entry capped the reads

Found by a model, in a run of the alert at full size.

**How it showed.** After the loss of a site, half of all pages were refused for 14 s. When the site and its leadership returned, 90% were refused for about 12 s.

**Cause.** A new leader started at the initial 8,192 pages, of a demand of 25,700, and then cut that for the rounds that the failure had delayed. The returning leader cut its stale capacity to 1,024, from the size of the few lanes that had joined.

**Fix.** A term starts from 1.5 times the lanes' last sizes, and no round of an earlier term lowers the capacity. While its own passes are fast, the capacity is at least 1.5 pages for each submission.

**Cost.** A leader that takes over during an overload of reads admits too many for one pass.

**Tests.** `TestOnlyALargeRoundCountsAsOverload` in `internal/role/entry/lane`, and `TestFailoverRefusesNoWriteAndDelaysNoUpload` in `internal/role/entry`.
