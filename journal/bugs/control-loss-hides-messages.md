# After the loss of mailbox control, stored texts were never read

Found by a model that wrote none of the code, testing storage. A text for an offline recipient survived on its shard, but was neither read nor written again.

**Cause.** Control holds the hints, and announced no loss of its own.

**Fix.** Control announces the rounds from its last retained decision to the accepted one, so authors write those messages again, with new hints. An author who learns only afterwards that such a round stored its text writes that again too.

**Cost.** The message arrives only when its author's client next runs.

**Test.** `TestEveryLostRoundIsAnnouncedAndNoIndexIsReused` in `internal/role/mailbox`, and `TestUnacknowledgedTextWithLostHintIsWrittenAgain` in `client`.
