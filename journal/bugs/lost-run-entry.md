# After a loss by the servers, old profile files did not notice a later run

`client.TestModel` found this with the schedule `restoresAndRollbacks/10060`.

**Cause.** The loss erased the run's entry in the profile log, and only entries with settings were written again.

**Fix.** A client writes another entry after each loss.

**Cost.** One write.

**Test.** `TestModelRegressions` in `client`, which fails without the fix.
