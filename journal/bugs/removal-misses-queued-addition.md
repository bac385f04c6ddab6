# A removal could not undo a queued acceptance

**Found by** a model that wrote none of the code, testing the clients.

**Symptom.** An admin accepted a request, and removed the requester before the addition had taken effect. The removal failed with "not found", and later posts reached that member.

**Cause.** Only the roster was searched for the member.

**Fix.** The removal also finds a pending addition, and replaces it. If that was already written, the next change removes the member.

**Cost.** The requester sees that its request was `returned`, which makes it draw a new author key. The group gets one change even if the addition was unwritten.

**Test.** `client.TestRemovalCancelsAQueuedAddition`, which fails without the fix.
