# A link that dropped only large responses was not detected

**Found by** the model that fixed [the same fault for requests](mtu-black-hole.md).

**Symptom.** A call's response never arrived, and its node still counted as available after 10 s.

**Cause.** The padded probe had a small answer, so it tested one direction.

**Fix.** The answer to a padded probe is padded too, in a field that earlier releases ignore.

**Cost.** Up to 4.5 kB a second from each node that keeps a call waiting. A node of an earlier release pads no answer.

**Test.** `transport.TestLinkThatDropsOnlyLargeResponsesIsDetected`.
