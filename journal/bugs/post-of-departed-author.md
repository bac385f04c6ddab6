# A departed author's post had the wrong state, or vanished unmarked

**Found by** new seeds of [the model checker](../model-checker.md), and shown only in the simulation.

| Symptom | Cause | Fix |
| --- | --- | --- |
| A restored profile posted before it read its own departure. The post was `failed`, and shown (`memberRestores/3100713`) | Readers accept posts until an admin's change removes the member, but the author counted from the departure | A post that was attempted becomes `held` |
| An author posted after a lost change and left. The others applied a rival change, and neither saw the post nor a gap (`groupRollbacks/3100683`) | Only an author who had *not* applied the lost change told the other side | A new claim names the author's version, and a reader with another marks a gap |

The second post stays missing, because its author has left and cannot write it again.

**Cost.** One more record for each lost change, at a departure after a loss. Earlier releases ignore it.

**Tests.** `TestModelSchedules` and `TestModelRegressions` in `client`.
