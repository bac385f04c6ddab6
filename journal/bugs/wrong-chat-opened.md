# A chat other than the clicked one got the focus

**Found by** a model that wrote none of the code, testing the pages.

**Symptom.** A member clicked a chat right after sending or accepting, or as a message reordered the list. Another chat opened, and got the next text.

**Cause.** Sending and accepting open a chat when their call returns, which replaced the later navigation. In the list, the click went to whichever row had moved under the pointer.

**Fix.** Both actions open their chat only if no navigation has started since (`watchNavigation`). A click on a chat that has just displaced another opens the displaced one.

**Cost.** None.

**Test.** `browsertest.TestAcceptingTheLastRequestKeepsALaterNavigation` and `TestClickOpensTheChatThatAMessageHasJustDisplaced`.
