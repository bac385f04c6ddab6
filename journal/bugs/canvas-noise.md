# With fingerprinting protection, a photo left as stripes

**Found by** a model, as an independent tester.

**Symptom.** Firefox with `privacy.resistFingerprinting`, the default of Tor Browser, sent 100 KB of noise.

**Cause.** That setting answers each read of a canvas with random data.

**Fix.** The page reads known pixels back before it prepares or forwards a photo. If they differ, it says how to allow that, and treats the picture as one that it cannot convert.

**Cost.** None.

**Test.** `browsertest.TestDialogSendsOnlyWhatTheMemberHasSeen`.
