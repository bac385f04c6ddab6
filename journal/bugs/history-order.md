# A catch-up stores an author's texts out of order

**Found by** a model that wrote none of the code, testing direct chats.

**How it showed.** 800 texts were stored as 500..540, 0..499, 541..799.

**Cause.** A late text moved back by at most 256.

**Fix.** Beyond that distance, an index by author and sequence number finds the successor. An unbounded scan would let a sender force a pass over the history with each text.

**Cost.** One more row for each text, in a conversation that has needed the index.

**Test.** `client/message_order_test.go`.
