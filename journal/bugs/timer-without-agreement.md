# Texts that were sent without a timer disappear

**Found by** a model that wrote none of the code, testing direct chats.

**How it showed.** A text overtook a withdrawal, an agreement overtook a text, or the withdrawal expired unread. The recipient erased the text and its evidence.

**Cause.** A text without a timer field got the agreement that its recipient held on reading.

**Fix.** No field means no timer. A text of the first release is judged by its sequence number. A member who missed expired records asks again for its contacts' timers.

**Cost.** Two bytes in a text while only its recipient has a timer.

**Test.** `client/timer_order_test.go`.
