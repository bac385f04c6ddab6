# The owner of a flooded link could miss all of a requester's reminders

**Found by** CI: `TestLinkFloodDelaysNoRequestByMinutes/garbage` failed now and then, once in 210 traced runs.

**Symptom.** The request stayed behind the flood for over three minutes. In the trace, the requester had written all 192 reminders, and none of the owner's 360 rounds of samples had hit one.

**Cause.** The samples were independent, and each hit with a probability of about 3%.

**Fix.** A quarter of the samples now scan the newest 32 reminders. A mailbox's size always ends with a round, so a scan reads one whole round of up to 32 writes, and finds every requester who wrote in it. Scans are closer together than a requester's 192 rounds. Against three boosted flooders, an online owner therefore finds such a requester within 110 s. Under a larger flood, or for a requester who writes its reminders in a burst, the scan is one more sample of the newest reminders.

Scans could not replace the random samples of the newest reminders: a burst of 12 s would usually fall between two scans.

**Cost.** Uniform samples, on which an owner who was offline depends, fall from a half to a quarter.

**Test.** `TestSamplesAlwaysFindAnOnlineRequester` in `client`, which fails without the scans. The flood test is unchanged.
