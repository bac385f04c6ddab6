# Open: a lost action, a backdated timer, and expired requests

**Found by** models, as independent testers. None is fixed.

| Symptom | Cause | Why it is open | Expected failure |
| --- | --- | --- | --- |
| A member who was offline during a loss lacks a lost action, and is not told | Only the action's author can repeat it | That member cannot tell the loss from an outage, so a mark would follow every outage. It ends when the author is online, or loses its role | `TestAbsentMemberIsToldOfALostVote` |
| A contact removes the timers of the member's own recent texts | It dates the end of the timer back to its previous payload | An honest change that was made offline has the same bytes. Keeping the timer would erase one side of a text that the other keeps | `TestContactCannotBackdateAChangeOfItsTimer` |
| A request stays `pending` if it, or its refusal, expires unread | Each is written once | It was found late, and no fix was tried. The member can ask again | `TestRequestThatExpiredUnreadIsListedOrReturned`, `TestRequesterWhoseRefusalExpiredIsReturned` |
