# Read texts become failed, and an expired one stays delivered

**Found by** a model that wrote none of the code, testing direct chats.

**How it showed.** A contact restored an old backup and asked again; or accepted a request offline after 31 days.

**Cause.** A new conversation's first shown round was applied to the earlier one. An offline acceptance computed that round from an old clock.

**Fix.** The sender ignores it from a request that follows the activation. The acceptor corrects it on connecting.

**Cost.** One more control message in that case.

**Test.** `TestShownTextStaysDeliveredWhenTheContactAddsAgain` and `TestTextFailsIfItExpiresBeforeAnOfflineAcceptance`.
