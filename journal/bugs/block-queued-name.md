# A block did not stop a queued acceptance, name or offer

**Found by** a model that wrote none of the code, testing clients on real processes.

**Symptom.** A member who was offline accepted a request, changed its name, or asked a group's member for a chat, and then blocked the recipient. Each was still sent. So were a revoked offer, and the acceptance of a deleted chat.

**Cause.** A block stopped only texts, and requests through a link. An offer is a post of the group, and a revocation did not examine the outbox.

**Fix.** A block holds the envelopes with the display name until the unblocking. Deleting a chat drops an unattempted acceptance. Before each round, an offer is cancelled if its link is revoked or its recipient is blocked.

**Cost.** After an unblocking, such an offer must be made again.

**Tests.** `client/block_queue_test.go`.
