# An admin listed a returning member who had no keys

`TestModel` found both.

| Cause | Fix | Test |
| --- | --- | --- |
| A restored admin skipped the welcome of a member whose author key was proven. A returning member has the key of its earlier membership | A request that names an earlier membership is always welcomed | `TestRestoredAdminWelcomesAReturningMember` |
| A member took each request that it had *queued* before its addition for ended. One was written nine days later, and was accepted after a removal | The round that stored the newest request counts | `TestRequestThatIsWrittenAfterAnAdditionStaysOpen` |
