# An outage counted as overload

Found by a model, as an independent tester.

**How it showed.** After hop 3 had been down for 70 s on an idle network, photos followed their texts by 16 to 45 s, and the entry refused about 60 submissions as overloaded. At full size, uploads stopped for 40 s after the loss of a site.

**Cause.** The planner refused uploads for every skipped or late write round, and for 32 rounds after each cut of the read capacity. The governor lowered the capacity at every timeout. None asked whether load was the cause.

**Fix.** The governor alone judges the write rounds, and the lanes follow [its signal](../overload-signal.md), down to a floor. The photos now follow by 1 to 4 s, without a refusal.

**Cost.** Under real overload, uploads keep a share, which lowers the writes' goodput by up to 14% in the model. After a sudden loss of most of the throughput, throttling starts a few rounds later.

**Tests.** `TestOutageRefusesNoUploadAsOverload` in `internal/role/entry/lane`, and `TestOutageThrottlesNobody` and `TestSlowMachinesStopNoUploadAndCapNoRead` in `internal/role/entry`.
