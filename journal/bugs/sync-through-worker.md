# `sync` through a worker forked the topology

**Found by** a model that wrote none of the code, testing [the majority rule](partition-forks-topology.md).

**Symptom.** The `sync` of a signed edit succeeded through a worker, which kept that version after another was published.

**Cause.** Only a control replica applied the rule.

**Fix.** Any other node of that operator refuses the edit.

**Cost.** None.

**Test.** `operatorcli.TestWorkerRefusesAnUnpublishedEdit`.
