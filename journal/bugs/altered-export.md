# An altered export or proof was `verified`

**Found by** two models that wrote none of the code, testing exported reports and the console.

**Symptom.** 684 of 771 single-bit changes of an exported report verified, with the right sender and text. So did a proof without acknowledgements and with a replaced answer. An altered file of version 1 was `unavailable`.

**Cause.** Moderation verified the report inside the file, and treated `keys_id` and the attached directory as optional hints. Of a proof, only the report was read. A file of version 1 names no keys, so an invalid chain was always blamed on a lost directory.

**Fix.** The header must be encoded exactly, its directory must be signed and have the named keys, and the chain must be valid under those keys. Every bit is then covered without a new format. `hush mod verify` and the console check a whole proof, and moderation confirms its network. A proof with an unknown JSON field is refused.

For version 1, moderation records the ranges of rounds that its intake has followed in steps of at most 5 s. Only a restore of every server loses a directory for good, and that leaves a gap around the rounds that used it. An invalid chain of a followed round is therefore `rejected`.

**What remains.** A forger can omit the directory and name unknown keys, or choose a round in a gap. Such a report is `unavailable`: it opens no case and names no sender. Moderation cannot tell it from a genuine report whose directory a restore has lost, because both are valid under some keys that moderation does not hold. Any rule that rejects the one rejects the other, and a signed false rejection is final. A genuine reporter answers `unavailable` with the directory, and a forger cannot. Reports through the mix do not use the followed ranges for that reason.

**What was tried.** Rejecting a report whose named keys are unknown made the expected failure pass. It also rejected a genuine export (`TestExportedReportIsNotRejectedForALostDirectory`), and a genuine report never got its case after a rollback of the whole cluster (`TestRollbackPastTheDirectoryOfAReport`). It was not kept.

**Cost.** One row for each gap of each shard's intake, in state machine version 3. An altered file of version 1 is `unavailable` for about a second after its message, and for a message from before the upgrade.

**Tests.** `moderation.TestAlteredHeaderOfAnExportIsRejected`, `moderation.TestAlteredProofIsRejected`, `moderation.TestAlteredFileOfVersion1IsRejectedUnlessItsRoundWasMissed`. `TestExportedReportIsNotRejectedForALostDirectory` shows the other side, and `TestForgedReportThatNamesUnknownKeysIsRejected` and `TestAlteredFileOfVersion1FromAnOutageIsRejected` are expected to fail.
