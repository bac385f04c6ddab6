# A text of the first release was not written again after a loss (partly open)

**Found by** a model that wrote none of the code, testing upgrades on a real cluster.

**Symptom.** A member sent a text with the first release and upgraded. The servers then lost it unread. It stayed `delivered`, and was never shown.

**Cause.** A client writes its retained envelopes again, and that release retained none.

**Fix.** The author [renews](release-1-text-without-seed.md) each such direct text. A renewal names the text's ID, so a recipient who lacks it asks for it, and any other ignores it.

**Cost.** One write for each text of the lost rounds, which gets a later round and another tag for its author. The author must be online once more, to answer. A recipient on an earlier release recovers nothing, and one on the first may warn of a message that it cannot decrypt.

**Posts.** A post's ID is the hash of its signed envelope, which cannot be made again without the discarded seed. So the author writes a replacement with a new seed, which names the original's ID. A reader shows only one of the two. The replacement is sealed, so earlier releases ignore it, and their readers still lack the post. It has another ID, so a reply to it quotes nothing for those who have the original. It is written again after each loss, for 30 days.

A tester found two more cases.

| Case | Fix | Cost |
| --- | --- | --- |
| An author who upgraded after a restore of the servers did not detect it, because the first release kept no rounds of replies | The upgrade takes them from each chat's newest texts | None |
| A recipient on the second release asked for the renewal, was told that it held no text, and marked no gap | The answer calls it lost. The recipient's upgrade reads the rounds of its gaps again, and gets the text | That release warns even if it had read the text, and the gap stays. Answering with the text would show it twice there |

An author who ran the first release after the restore has passed the index that shows it: `client.TestUpgradeDetectsALossThatRelease1HasIndexed` is expected to fail. Asking for the indexes from a text's round would tell the entry that round (I10). Asking for all 30 days in every upgrade was not built.

**Tests.** `client.TestLostTextOfRelease1IsShownOnce`, `client/upgrade_test.go`, `client/group_replacement_test.go`.
