# The chat list showed a held text as sent

**Cause.** A conversation counted only its failed texts, and the excerpt had no state.

**Fix.** `Conversation.HeldCount`, which the page and `hush chat list` show. The page also marks a cancelled excerpt.

**Tests.** `client.TestConversationCountsItsHeldTexts`, `browsertest.TestChatListShowsThatATextWasNotSent`.
