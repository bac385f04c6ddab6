# A catch-up replaced the visible posts every 2 s

**Found by** a model that wrote none of the code, returning to 1,200 posts in one group.

**Cause.** A chat opened at its first unread message, and a render kept the position of the first visible one. A catch-up inserts each older page right there.

**Fix.** While a chat is behind, a render keeps the position of the last visible message, and a group opens at its newest post.
A direct chat still opens at its first unread text, because skipping that could start its timer.
A marker shows where the missing messages belong (`Conversation.BacklogEndRound`). If several ranges are missing, it marks only the oldest.

**Test.** `browsertest.TestGroupWithABacklogOpensAtTheNewestPostAndKeepsItsPosition`, which simulates the backlog. It also checks the space after an ID in the chat list.
`browsertest.TestChatMarksWhereTheMissingPostsBelong` and `client.TestBacklogEndRoundSeparatesTheTextsAroundTheMissingOnes` check the marker.
