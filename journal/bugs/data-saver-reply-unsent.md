# With Data saver, a reply took two minutes, and leaving lost it silently

**Found by** a model that wrote none of the code, using the app as a phone's owner would.

**Symptom.** A text that was written 14 s after opening left about two minutes later. A member who replied and then closed the app had sent nothing, and was not told.

**Cause.** The rate fell from 16 slots a second to one in 40 s after 12 s, which is less than it takes to read and answer. A text can need three slots, with the profile's log entry and a group's probe.

**Fix.** The interval starts at 1.5 s, and stays within a tenth of the time online until it reaches 40 s. `hush run` and `hush ui` print the number of unsent texts when they stop, and `Status.UnsentTextCount` has it.

**Cost.** None in data: the 60 frames of the first 8 minutes compute to about 340 kB, and the 192 slots that they replace to about 440 kB. A text that is written after those 8 minutes still takes up to two minutes, because its slot may not depend on it (I10).

**Test.** `session.TestBackgroundMemberWaitsForATenthOfItsTimeOnline`, `client.TestDataSaverSendsAReplyWithinSeconds`, and the script `agent`.
