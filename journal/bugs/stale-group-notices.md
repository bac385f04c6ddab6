# A member who had joined again was still told of its removal, or to ask another admin

A model that wrote none of the code found this in a browser, testing the member's page.

**Cause.** Only the member dismissed these notices.

**Fix.** A completed join removes both, and a new request removes the second.

**Cost.** None.

**Test.** `TestJoinRemovesTheNoticesOfEarlierAttempts` in `client` and `TestJoinRemovesTheBannersOfARemovalAndAReturnedRequest` in `browsertest`, which fail without the fix.
