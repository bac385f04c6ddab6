# After a mailbox leader's failure, texts were sometimes a round later

**Found by** `TestSilentMachineDelaysTextsByAboutOneSecondAtMost`, whose delay exceeded 800 ms in about one run of 22 to 50. It is usually 230 to 630 ms.

**Cause.** A front waits 150 ms for a round's other segment, and counted that from the oldest pending round. After the failover, two rounds' broadcast segments arrived 120 ms apart, and the front offered the second
4 ms before the bucket segments came. A round has only one offer, so both rounds' rows waited for the third.

**Fix.** The wait counts from the newest pending round, up to 300 ms in all. In 90 further runs, the delay was at most 575 ms.
Two of them failed at another fault, the silent share worker, with 1.27 and 1.40 s against 1 s. None of 50 runs before the fix had, and the cause is not known.

**Wrong guess.** That less frequent gossip had left a connection cold. With only the leaders' failures, the delays before and after that change were alike.

**Test.** `TestEachPendingRoundWaitsForItsOtherSegment` in `internal/role/front`.
