# Six tabs hung the page

**Found by** a model that wrote none of the code, testing the pages.

**Symptom.** With six tabs open, a send never finished, and the page said Online.

**Cause.** Each tab's event stream held one of the browser's six HTTP connections to the program.

**Fix.** The stream is a WebSocket, which does not count against that limit. Its token is the subprotocol, because a page can set no other header on it.

**Cost.** One new dependency, coder/websocket.

**Test.** `browsertest.TestSendWithManyTabs`.
