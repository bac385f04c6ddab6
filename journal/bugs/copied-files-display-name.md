# Copied files sent a display name that the member had replaced

**Found by** a model that wrote none of the code, testing clients on a real cluster.

**Symptom.** A member replaced a legal name with a pseudonym, and the profile's directory was later restored from a file backup. A request, an acceptance or a post that was queued before the log was read carried the legal name. A group then kept showing it.

**Cause.** An envelope is sealed when it is queued, and only the log shows that the files are old.

**Fix.** The first write of such an envelope waits for the log. If a replay changes the name, a request or an acceptance is sealed again. A post that carries the name becomes `held`, because its ID depends on its envelope, and a retry sends a new one. Each group that this copy has written to is told the current name.

**Cost.** After each start, those envelopes wait for the missed indexes, as a text to a nickname does. An unsent request keeps its link in the outbox.

**Tests.** `client/recovery_name_test.go`.
