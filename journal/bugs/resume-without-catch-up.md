# A client that resumed from sleep did not catch up

Found by a model that wrote none of the code, testing clients on a real cluster.

- **Symptom:** After a SIGSTOP of 8 hours by the servers’ clocks, the client stayed online with its old `SyncRound`, and had no catch-up slots.
- **Cause:** It reconnected within 5 s by its own clock, which counts as a failover.
- **Fix:** A reconnection that finds over 95 s of unseen rounds starts a catch-up. The entry knows those rounds already.
- **Cost:** A failover during an outage of that length starts a catch-up too.
- **Test:** `TestReconnectionAfterASuspensionStartsACatchUp`
