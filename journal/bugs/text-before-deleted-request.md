# A text that followed a dead request was dropped without a mark, or caused a false warning

`client.TestModel` found both, with the schedules `members/3100030` and `contactRollbacks/3100042`.

**Cause.** The text was encrypted to a revoked link, and its author had deleted the chat. If the author asked again, the reader dropped the text silently. If the reader's own request was deleted or accepted before the answer to its resend request, it was warned as if a profile had lost data.

**Fix.** A reader who finds such a text marks a gap, and gives no warning. If the new request is over a day later, it does not look for the text. That is `members/3100030` itself, where we changed the oracle: a text is not owed if its author deletes the pending chat before the recipient has the request.

**Cost.** None.

**Test.** `TestModelRegressions` in `client`, which failed before. It also runs `contactRestores/700052` and `/3100085`, where the oracle was wrong: it took the block in restored files for the member's choice, although the log could hold a later unblocking.
