# A twice interrupted text has another tag for its author (open)

**Found by** a new seed of [the model checker](model-checker.md), `faults/6100374`, and shown only in the simulation.

**Symptom.** The author of a long text goes offline twice for over a day while sending it. The recipient shows it once, and can report it. The author shows a later time, and another tag.

**Cause.** The author writes again each fragment that is over a day older than the newest. The recipient completed the text with the second head and the first copies of the rest, and the author then wrote a third head.

**Fix.** None, by argument. Without the third head, a recipient who returns after the first copies have expired would find a head that is over a day older than the rest, and refuse the text. The author cannot know which recipient it has.

**Test.** `client.TestTwiceInterruptedTextHasOneTag` is an expected failure.
