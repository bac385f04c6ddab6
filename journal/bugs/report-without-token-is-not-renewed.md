# A threat that is reported on the day of a restore never gets a priority token (open)

**Found by** a model, as an independent tester, on real processes.

**Steps.** A member runs `hush profile backup` and `hush profile restore`, and goes online. One flooder reports texts of four senders as threats. The member then reports its first threat, and stays online for two more days.

**Symptom.** The case is fifth in `hush mod queue`, behind all of the flood, and stays there. Without the restore it is second, and first after its renewal.

**Cause.** `Tokens.createToken` makes no token on the day of a restore, because the lost profile may have spent it. No document says so. `Tokens.isResubmissionDue` renews only a report with a `TokenScope`, so the later days' tokens stay unused.
From the code, the same holds for a day's fourth threat, for a report that preceded the credential, and for one that a restored profile finds in the mailbox tier.

**Test.** `client.TestThreatOfARestoredProfileGetsALaterToken` is expected to fail.
