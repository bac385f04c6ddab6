# Five checks of senior rulings were wrong

**Found by** four models that wrote none of the code, testing reports and upgrades, and following up suspected faults.

| Symptom | Cause | Fix |
| --- | --- | --- |
| After a rollback, a junior ended a senior's suspension | An earlier suspension by a junior stood for the lost audit entry | Each sanction that returns from the entry's list gets an audit entry, which counts as a senior's |
| After a rollback, a junior suspended a member again with the case that a senior's reinstatement had covered | The case had lost its own ruling | A returned reinstatement covers every case that was reported before its return |
| A junior warned a suspended member without a case, despite a senior's ruling | Only the current suspensions were checked, for every action | Only a reinstatement is limited to them |
| A promotion made a junior's earlier rulings a senior's | The name's current role applied to every entry | A new entry marks that it records the role |
| Revoking a senior let juniors undo that senior's rulings of the first release | The same | The upgrade records each earlier ruling's role where it can. An unknown role counts as senior |

**Cost.** A junior's sanction that a rollback has lost also needs a senior to change it. So does a first-release ruling of a junior who was revoked before the upgrade.

**Tests.** `state.TestJuniorCannotUndoARulingThatARollbackLost`, `state.TestSuspensionDoesNotHideAnEarlierSeniorRuling`, `state.TestPromotionDoesNotChangeEarlierRulings`, `state.TestRulingsOfEarlierVersionsKeepTheirRole`, `state.TestEarlierCaseCannotUndoALostReinstatement`.
