# A timer from before a block was taken for the current one

**Found by** a new seed of [the model checker](../model-checker.md), `members/7001274`, and then shown on real processes.

**Symptom.** A contact sets a timer, is blocked before that is read, and withdraws it during the block. After the unblocking, the member's texts had a timer, and the contact kept them.
That lasted until the contact was online. If the member had also deleted the chat, the two disagreed until the contact's next change.

**Cause.** An unblocking marks the contact's timer as unknown, and any newer payload cleared that mark, also one from before the block. An acceptance asks for the contact's state only while the mark is set.

**Fix.** A payload whose sequence number precedes the start of a block leaves the mark. An answer follows its request's round, so it clears the mark whatever the contact's clock says.

**Cost.** In that case, texts have no timer until the contact answers, as after any other block.

**Tests.** `TestTimerFromBeforeABlockIsNotTakenAsCurrent` and `TestAcceptanceAsksForATimerThatABlockDiscarded` in `client`.
