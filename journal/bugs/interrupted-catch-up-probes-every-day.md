# After an interrupted catch-up, each version of a group took 20 to 100 s

**Found by** a model, in the client's simulation, while it looked for the cause of a known issue: beyond about 65 missed changes, each was read slowly.

**Symptom.** A member on `low` returns to 12 removals, and its first run ends after the digests. The newest post then took 240 s after an absence of 8 days, and 1,265 s after 40. Without the interruption it took 28 and 60 s.

**Cause.** The digests were only in memory. Without them, each new version's channels were probed for every day of the absence, with a page for each. The catch-up's slots hid that until they were spent.

**Fix.** While a change is unread, the profile keeps the group digests that are over a day old. The two cases now take 68 and 137 s, because each version still probes the last two days.
Asking the entry for the digests again would tell it that a group of this member has changed (I10).

**Cost.** A new table of the profile, with a versioned encoding, which is empty once the absence has been read. Most opens follow an absence of under a day, and store nothing.

**Test.** `client.TestInterruptedCatchUpProbesOnlyTheLastDaysOfEachVersion`, and `digest.FuzzStoredHints`.
