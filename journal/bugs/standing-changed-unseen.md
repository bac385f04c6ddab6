# A stale page undid another moderator's suspension or reinstatement

**Found by** a model that wrote none of the code, reading the console. It was reproduced in Chromium against real servers.

**Symptom.** A moderator opened Suspend or Reinstate, a colleague ruled on the member, and the confirmation undid that ruling without a message.

**Cause.** An action carried [the state of its cases](case-changed-unseen.md), and nothing about the member. A suspension through an open case had the same fault.

**Fix.** Both actions carry the standing that was shown, and moderation refuses them if its times differ. Comparing only `suspended` would miss a reinstatement followed by a new suspension. A dismissal, a warning and an escalation undo nothing, so they carry no standing. A command shows no state, and sends none.

**Cost.** One optional field, from moderation's state machine version 3.

**Tests.** `browsertest.TestStaleDialogUndoesNoNewerSanction`, `state.TestSuspensionIsRefusedIfTheStandingHasChanged`.
