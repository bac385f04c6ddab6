# Five tests no longer failed for the faults that they were written for

**Found by** models that wrote none of the code, reading the changed tests.

| Test | Symptom and cause | Fix |
| --- | --- | --- |
| The last request of `groups.txtar` | It passed without the second attempt in `joinGroup`, because the command now reads first | `membercli.TestJoinAsksAgainAfterAnUnreadRemoval` omits that read, and fails without the attempt. It needs an earlier absence of over 16 rounds: two versions without one passed the mutation |
| `client.TestLateMembersShareOneRenewal` | It allowed the author any second write. Its first version compared two runs, but the author checked its version in 6 of 40 | The second write must go to the mailbox of that check |
| `client.TestLinkOfALaterAdminReadmitsAfterAMissedRemoval` | It only read one post. Its first version required the state `removed`, which [let a non-admin end a membership](request-with-erased-key.md) | It also requires a notice, the state, equal rosters and a post with the accepted key. `TestKnownAdminTellsOfAMissedRemoval` requires `removed`, where the member can verify that |
| `moderation.TestInviteFromAClockThatWasAheadExpiresInTime` | It waited for the first round and for the leader's timer | Both causes are fixed, and both waits are gone |
| `requireNoGap` in `front`, under the race detector | The front's own skipping of a round excused the gap, and so did the planned failover of the test of dedicated nodes | The reader must also have measured a row's delay of over a round and 150 ms. One reader now runs alone for 24 rounds first, which finds a front that drops every 16th round |

With all of its instrumented readers, `TestEveryBucketReadsItsRowsAndTheBroadcastRows` has delays of 1 to 3 s, at which a front skips segments by design. That phase keeps the exemption.
Without any exemption, it and the test of dedicated nodes each passed 10 of 10 runs, but it [has failed](../test-networks.md) that way. Neither has an exemption without the detector.
A later attempt to remove the exemption failed 3 of 3 runs with `GOMAXPROCS=4` on a busy machine, so that phase cannot be both strict and reliable under the detector.

Two tests of the entry had also been loosened with their fixes. `TestReplicaThatCannotReachTheMailboxTierReleasesItsMembers` allows 2 s again, instead of 5 s.
The tests of a rolled-back entry keep moderation down for 20 s, instead of 2 s, and ask for admission throughout.

**Cost.** One test of about 10 s, and 12 s under the detector.
