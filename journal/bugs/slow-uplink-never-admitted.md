# A member whose uplink slowed was no longer admitted

**Found by** a model that fixed the entry's refusals, reading the client. Only the simulation in virtual time has shown it. In one run on real processes by another model, a member with 1 s added reconnected several times, and caught up after 12 s with or without the fix. That difference is unexplained.

**Symptom.** 25 s after the members' uplinks became 1 s slower, no text was read within 6 s.

**Cause.** A client sent at most a round interval and its shortest known round trip before the close. That round trip grows by only 0.4 ms a second, unless a sample contradicts the clock's bounds. So every submission was late.

**Fix.** Each `Pong` shows how much longer than the fastest its `Ping` took to arrive. The least such delay of the last three pings that did not overlap, less half an interval, adds to the lead. Refusals cause pings, and neither depends on a slot's content (I10).

**Cost.** The adaptation takes three slow round trips. When the delay ends, the member sends too early until its next ping, and then pauses for that time. With 2 s added, only 12 to 52% of the texts were read within 6 s, presumably because reads then cross the uplink and the mix.

**Test.** `failover.TestMembersSubmitInTimeAfterTheirUplinkSlows` and `session.TestOnlyALastingUplinkDelayCounts`.
