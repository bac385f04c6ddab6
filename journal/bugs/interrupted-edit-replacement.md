# A repeated `publish` reported success for an edit that it had discarded

**Found by** a model that wrote none of the code, testing the operator's tools.

**Symptom.** `publish` or `sync` was killed while it replaced an outdated edit. The repetition succeeded, without that edit.

**Cause.** The first step removed the evidence that the edit was outdated.

**Fix.** The edit is named `topology.toml.replaced` until every other file is written. A command that finds that file completes the replacement, and fails.

**Cost.** None. A kill between the last rename and the output still hides the error.

**Test.** `provision.TestInterruptedReplacementOfAnEditIsReported`.
