# A refused action's effect or error was not shown

**Found by** a model that wrote none of the code, testing the pages.

**Symptom.** A refused suspension silently revoked the invite. The error of a refused batch was below the screen, and named a case that the dialog did not identify.

**Cause.** The revocation is a call of its own, which comes first so that the member cannot join again in between. Nothing scrolled to an error.

**Fix.** The error says that the invite was revoked. A form scrolls to its error, and a batch lists case IDs.

**Cost.** None.

**Test.** `browsertest.TestRefusedSuspensionNamesTheRevokedInvite`, `browsertest.TestRefusedBatchShowsItsError`.
