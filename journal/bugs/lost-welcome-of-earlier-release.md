# A lost welcome from before the upgrade is not written again (open)

**Found by** a model that wrote none of the code, testing upgrades.

**Symptom.** An admin on an earlier release accepted an offline requester. Everyone upgraded, and the mailbox tier was lost. The roster listed the requester, who stayed `pending` and got no post. Using a link again welcomes it without another acceptance.

**Cause.** That release retained neither the welcome nor the key of its channel.

**Fix.** None was built. The admin cannot derive that key. The requester cannot seal a new request, because it keeps no link's sealing key.
It could write its old request again, but the admin discards that as a duplicate, and reads no used or revoked link. Judging duplicates again would let any holder of a link replay declined requests.

One design remains, and was not tried: a second channel for welcomes, derived from the two member keys and the author key. The admin kept no bucket of the requester, so it needs a new kind of broadcast channel.

**Cost.** None, as nothing changed.

**Test.** `client.TestLostWelcomeOfAnEarlierReleaseIsWrittenAgain` is an expected failure.
