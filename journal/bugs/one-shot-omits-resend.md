# One-shot commands did not recover texts

**Found by** a model that wrote none of the code, testing clients on a real cluster.

**Symptom.** After a restore, with both members using only `hush read`, the contact had to be online three times before the texts returned.

**Cause.** The command ended once it had read, before the request or the answer that the reading caused was sent. A request could also leave in the middle of a catch-up, and an offline contact answers only the first.

**Fix.** A command that has read calls `FlushContactRepairs`. A request that is not full waits for the end of its channel's catch-up.

**Cost.** Such a command ends up to 10 s later. Over 32 undecryptable texts still take one more exchange for each 32.

**Test.** `client.TestShortRunsCompleteAResend`.
