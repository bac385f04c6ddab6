# A cancelled reload hid an unconfirmed text

**Found by** a model that wrote none of the code, testing the fixes of the pages.

**Symptom.** After a restart of `hush ui`, a member opened the new address in a tab with an unconfirmed text, and cancelled the reload. The chat closed, and the text could not be copied.

**Cause.** The new URL fragment fires `popstate` without a state, which opened the home view. The page keeps its old token, so it could not load the chat again.

**Fix.** The pages ignore `popstate` for a URL with a token.

**Cost.** None. A later reload still discards the text, after a warning.

**Test.** `browsertest.TestCancelledReloadKeepsAnUnconfirmedTextVisible`, which fails without the fix.
