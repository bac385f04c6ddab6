# Upgraded clients accepted servers of an earlier release

**Found by** a model that read the changed messages while it wrote the upgrade rehearsal. The faults were inferred from those, and not run.

**Symptom.** A member who upgraded before the servers could send content kinds that moderation did not know. Against old moderation, `moderator add --inviter` would create a full moderator,
and `suspend --for` a permanent suspension. An old console would show a case without its file.

**Cause.** Only the entry checked a version, and an earlier release ignores unknown fields.

**Fix.** `Welcome` has the entry's version, and a member stays offline until it is current. The entry is upgraded last, so that covers moderation.
The console's version is in its service name, as a Raft group's is in its group name, so each side refuses the other before any effect.

**Test.** `TestMemberSubmitsNothingToAnEntryOfAnEarlierRelease`, `TestModerationOfAnotherReleaseIsNamed` and `TestConsoleOfAnEarlierReleaseIsToldToUpgrade`. `scripts/rehearse-upgrade` runs all four pairs with each release's binaries.
