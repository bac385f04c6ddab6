# A removal that followed a departure bound one admin

**Found by** a model, as an independent tester.

**Symptom.** A member left, and an admin who had been offline removed it. Another admin's `--admit` link then added that member.

**Cause.** A change omitted a member who was no longer in the roster. Only the remover's profile recorded the removal.

**Fix.** A change names the members whom it expels, in the roster or not, and a discarded expulsion is proposed again. An approval fails if its admin had not read one. See [expulsions and declines](../group-exclusion.md).

**Cost.** A new field of a change, with 32 bytes for each expelled member.

**Tests.** `TestRemovalThatFollowsADepartureBindsEveryAdmin`, `TestLostRemovalOfAFormerMemberIsProposedAgain`, `TestApprovalWithoutKnowledgeOfAStoredRemovalFails`.
