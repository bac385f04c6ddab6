# A removed member's lost edit held for some members

**Found by** a model, as an independent tester, and the narrowed model found a second cause.

**Symptom.** The servers lost an edit and a deletion, and an admin removed their author. A witness showed both, and an absent member neither. In the model, a member voted on a version that a lost change had superseded, and left. Only some members counted that vote. A demoted admin's lost deletion split them too.

**Cause.** Only reactions and votes were revoked, only for a lost round, and never restored.

**Fix.** One rule covers all four actions, and is applied again after each change of the chain. See [agreement on actions](../action-agreement.md).

**Cost.** A former member's lost deletion is undone for its witnesses, unless that member had repeated it. A repeated action always takes a new record.

**Tests.** `TestLostEditsAndDeletionsFollowTheRuleForResponses`, `TestModel/modificationsLosses/5`.
