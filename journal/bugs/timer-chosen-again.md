# The two copies of a text had different timers after a timer was chosen again

**Found by** a model that wrote none of the code, testing clients on a real cluster.

**Symptom.** A recipient ended a timer and chose it again, before either member had read. A text from in between disappeared for the recipient, with its evidence. A text from afterwards stayed for its sender.

**Cause.** The recipient kept only the end of each timer, and the sender could only cancel one.

**Fix.** The recipient keeps both ends of each interval for 30 days. The sender keeps a text's cancelled timer, and starts it again if the contact had returned to it when the text was stored.

**Cost.** None.

**Test.** `client.TestTimerFollowsTheRecipientsChoiceInTheRoundThatStoredTheText`, which fails without the fix.
