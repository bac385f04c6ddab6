# A delivered text is discarded if its resend takes over a day

**Found by** a model that wrote none of the code, testing direct chats.

**How it showed.** After a request through a dead link, or a run from old files, the sender stayed offline for 25 hours. The recipient never showed the text.

**Cause.** The recipient refused the late answer, so that a sender cannot use up the reporting window. Nothing replaced the old head.

**Fix.** The request names its deadline. After that, the author franks the text again in a renewal, and the recipient holds the payload until that arrives. Showing the late text as it was would have shortened the window.

**Cost.** A field of `ResendRequest` and envelope type 5, sent only to a client that sets the field. The text gets a second round and tag. Both members must have upgraded, and the author must return within 30 days.

**Test.** `client/resend_renewal_test.go`, which includes two model schedules.
