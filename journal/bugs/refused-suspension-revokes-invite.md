# A refused suspension still revoked the invite

**Found by** a model that wrote none of the code.

**Cause.** The page made two calls, and revoked first so that the member could not join between them. An earlier fix only reworded the error.

**Fix.** `TakeActionRequest.revoked_invite_id` makes both one command. No other action of the console makes two calls.

**Cost.** Version 4 of the moderation state machine.

**Test.** `state.TestSuspensionAndRevocationAreOneTransaction`, `browsertest.TestRefusedSuspensionRevokesNoInvite`.
