# A catch-up never ended on a slow uplink

**Found by** a model that wrote none of the code, testing the core.

**Symptom.** A member could not send for minutes.

**Cause.** Late slots were refunded, and sent again at the same rate.

**Fix.** A late submission halves the rate, and each round raises it by one.

**Cost.** A refusal slows a catch-up for up to 56 rounds.

**Test.** `session.TestCatchUpEndsOnASlowUplink`.
