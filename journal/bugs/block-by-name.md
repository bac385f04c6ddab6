# `contact block NAME` blocks nobody

**Found by** a model that wrote none of the code, testing direct chats.

**How it showed.** It confirmed a display name of 32 letters, and refused any other.

**Cause.** A display name was passed on as a fingerprint.

**Fix.** The command resolves it among known members. A known fingerprint comes first, and an ambiguous name is refused.

**Cost.** None.

**Test.** `TestSelectMember`.
