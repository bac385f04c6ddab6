# Unread reports were erased after a long outage of moderation

**Found by** a model that wrote none of the code, reading it. It was shown on the shard's state machine, and not on real processes.

**Symptom.** After 32 days without moderation, the first rounds that committed erased the waiting reports. That raced with moderation's intake, and preceded any import of its keys.

**Cause.** A report's retention ran during the outage.

**Fix.** Rounds stop a few epochs after moderation does. So after a gap of over 15 days between commits, a shard erases no report for 2 days. Withholding directories until the intake
has caught up could deadlock, because answers need rounds. Waiting for moderation's acknowledgement would let it suspend the mailbox operator's erasure.

**Cost.** Encrypted reports stay up to 2 days longer after such an outage. It needs the shard's state machine version 3.

**Test.** `mailbox.TestReportOutlivesAnOutageOfTheNetwork`.
