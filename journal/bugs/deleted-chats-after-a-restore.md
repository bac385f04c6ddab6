# Texts of a deleted chat after a restore

**Found by** two seeds of `TestModel`'s mix `contactRestores`. In both, the recipient has deleted the chat, which keeps the contact's keys in a hidden conversation. The oracle was right in both, and is unchanged.

## An event for a declined text

Seed 9100388. Ana deletes her chat with Ben, declines his next text, and restores a backup. The restored profile stores that text again, as evidence, and keeps the conversation hidden.
It still emitted `message_received`, so a page could announce a text that Ana had declined and that no history lists. The first guess, a lost text, was wrong.

A declined text of a hidden conversation now has no such event (`TestRestoreEmitsNoEventForADeclinedText`). Its other events remain, because a report can need the state of its file.

## An undecryptable text without a gap

Seed 9110080, which is open. Ben blocks Ana, and returns to a snapshot of his files from before that. It sends a text in an outdated session, and then reads the block from its log.
Ana cannot decrypt the text, and Ben ignores her resend request. A listed chat would show the gap `awaiting_resend` immediately. Hers is deleted, so she is told only by the notice of the fifth attempt, after 7.5 minutes.
The text arrives as a request when Ben ends the block (`TestUndecryptableTextOfADeletedChatGetsANoticeAndArrivesAfterTheBlock`). `TestUndecryptableTextOfADeletedChatIsMarkedImmediately` is an expected failure.

| Option | Why it was not built |
| --- | --- |
| Add the notice with the first attempt, if the chat is hidden | A restored profile also requests envelopes that it had read and deleted, so a restore could announce messages of deleted chats |
| Answer a blocked contact's resend request | The answer tells that contact when the member is online |
| A snapshot sends no text before it has read its log | A snapshot is not detectable, so the first text of every run would wait for a read |
