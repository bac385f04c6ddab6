# Accepting a withdrawn request refused the member's newer one

**Found by** a model that wrote none of the code, testing clients on real processes.

**Symptom.** A requester deleted the pending chat and asked again. An admin who had read only the first request accepted that. The roster listed the member, whose chat was `returned`.

**Cause.** An addition superseded every request that was stored before the change, even one that was newer than the accepted request.

**Fix.** An admin records the key and the round of the request that it accepts. A later request with another key stays listed, and accepting it replaces the key. `hush group accept` and `accept-all` do that before they report success.

**Cost.** On the page, the admin accepts twice. Another admin cannot know that round, and still returns the request.

**Test.** `cmd/hush/testdata/groups.txtar`, and `TestApprovalOfAnOlderRequestKeepsTheNewerOne` in `client`, which fails without the fix.
