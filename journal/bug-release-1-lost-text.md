# A text of the first release was not written again after a loss (partly open)

**Found by** a model that wrote none of the code, testing upgrades on a real cluster.

**Symptom.** A member sent a text with the first release and upgraded. The servers then lost it unread. It stayed `delivered`, and was never shown.

**Cause.** A client writes its retained envelopes again, and that release retained none.

**Fix.** The author [renews](bug-release-1-text-without-seed.md) each such direct text. A renewal names the text's ID, so a recipient who lacks it asks for it, and any other ignores it.

**Cost.** One write for each text of the lost rounds, which gets a later round and another tag for its author. The author must be online once more, to answer. A recipient on an earlier release recovers nothing, and one on the first may warn of a message that it cannot decrypt.

**What stays.** A post's ID is the hash of its signed envelope, which cannot be made again without the discarded seed. A new envelope would show the post twice to the members who had read it.

A tester found two more cases, for which no fix was tried. An author who upgrades only after a restore of the servers does not detect it, because the first release kept no rounds of replies: `client.TestLostTextOfRelease1IsRenewedByALaterUpgrade` is expected to fail. A recipient who reads the renewal with the second release marks no gap, and gets no text after its own upgrade.

**Tests.** `client.TestLostTextOfRelease1IsShownOnce`. `client.TestLostPostOfRelease1IsWrittenAgain` is expected to fail.
