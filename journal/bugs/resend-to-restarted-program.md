# The page repeated a send to a restarted program

**Found by** a model that wrote none of the code, testing the fixes of the pages.

**Symptom.** With a fixed port, a member opened the new address in the old tab and cancelled the reload. An unconfirmed text was sent again.

**Cause.** The page used the new token before it had reloaded, and the new process had no record of the send.

**Fix.** A page keeps the token with which it was loaded.

**Cost.** None.

**Test.** `browsertest.TestPageKeepsItsTokenUntilItReloads`.
