# The console hid a related case's text, line breaks and a colleague's claim

**Found by** a model, as an independent tester.

| Symptom | Cause | Fix |
| --- | --- | --- |
| In "This sender's cases", a reopened and overdue case had no room for its text | The badges could not wrap | The text has a least width, and the row wraps |
| Three line breaks showed as one in a long text, in the page and the commands | A run became one `↵` | Each break has its own |
| A senior's dialog did not say that a colleague had claimed the sender | Only the pane had the claim | The dialog names the colleague |
| Two users of `--dir` both saw "Claimed by you" | They share the administrator's name | The badge says so |
| A mistyped ID advised `--force`, which the page lacks | The advice was in moderation's error | Only the commands with that flag print it |
| A revoked inviter saw the moderators' menu | No summary counted as "not an inviter" | There is no menu until moderation accepts the credential |

**Tests.** `browsertest.TestCaseHidesNoTextOrClaim`, `browsertest.TestRevokedCredentialGetsNoMenu` and `safetext.TestCompactRemovesPadding`.
