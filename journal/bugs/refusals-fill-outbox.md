# Refusals could fill an admin's outbox

A model that wrote none of the code found this by reading.

**Cause.** Requesters decide how many refusals there are, and only a full outbox stopped them.

**Fix.** A group's answers take at most half of the outbox.

**Cost.** Further requesters get no refusal.

**Test.** `TestRefusalsLeaveSpaceInTheOutbox` in `client`, which fails without the fix.
