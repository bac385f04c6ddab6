# A loss under an earlier acceptance was announced in a round that members had passed

**Found by** a model that wrote none of the code, testing the core.

**Symptom.** A text was stored between the mailbox tier's backup and the other operators'. A small loss was accepted later, and later still every server was restored from those backups. The text stayed `delivered`, and was never shown.

**Cause.** The old `accepted_loss_round` covered the difference, so control resumed unaided, and announced the loss in the round after that. Members had read that round's index before the restore.

**Fix.** An index lists a loss in the first round with a decision from its announcement on. After a restore, that is a new round. The stored state is unchanged.
A first attempt ended the loss at the current round. A round then committed before the announcement, which an existing test refused.

**Cost.** One lookup for each retained loss in each index.

**Test.** `mailbox.TestLossUnderAnEarlierAcceptanceIsAnnouncedInANewRound`.
