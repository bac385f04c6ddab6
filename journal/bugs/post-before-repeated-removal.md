# A returning reader showed a post that followed a lost removal

**Found by** a model that wrote none of the code, testing groups.

**Symptom.** The servers lost a removal, the removed member posted, and the admin then repeated the removal. A reader who returned after that showed the post, and the admin did not. A lost restriction had the same effect.

**Cause.** The reader ordered the change by the round of its repetition.

**Fix.** A member who was away reads the fork channel before the posts, and judges their authors by the round of the original change. The author's post becomes `held`, as before.
A tester then found that a background reader could fetch the post before it probed that channel. Waiting only for the probes of a new session failed on real processes, because a short sleep counts as a failover. Each interruption now starts a probe, for which the next post waits, usually for one slot: `TestSleepingBackgroundReaderRefusesAPostBeforeARepeatedRemoval`.

**What cannot be fixed.** A member who reads the post before the repetition shows it. Its profile and the servers are then exactly as if no removal had been made, in which case it must show the post. Withdrawing the post later would destroy its evidence.
`TestReaderRefusesAPostBeforeALostRemovalIsRepeated` is expected to fail.

**Cost.** For 30 days after an interruption, a catch-up's posts wait for the fork channel, also in the background. The original round is the claim of the member who repeats the change, so it refuses no post from before the version's first interruption.

**Test.** `client.TestReadersAgreeOnAPostBeforeARepeatedRemoval`, which fails without the fix, and `TestBackdatedRepetitionHidesNoEarlierPost`.
