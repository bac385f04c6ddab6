# Members never read again if the first round with fewer buckets aborted

**Found by** a model that wrote none of the code, testing the core.

**Symptom.** A hop was down across the start of an epoch with fewer buckets. Five of six members then reconnected without end, and showed no message.

**Cause.** The mailbox tier records a directory only with a committed round, so it signed the aborted round's index with the previous epoch's bucket count. A member sends only as many bits of its bucket as the new epoch needs. It therefore got another bucket's index, and refused it.

**Fix.** An index without a committed round has no hints, and is now signed with 0 bucket bits, which every member matches. This also covers unopened rounds. Sending a longer prefix instead would have told the entry more about each member, and would not have helped released clients. An affected network recovers when its mailbox tier is upgraded and the entry has restarted.

**Cost.** None. No format changes.

**Test.** `mailbox.TestIndexWithoutCommittedRoundMatchesEveryMember`.
