# Small omissions of the member's page and of file names

**Found by** a model, as an independent tester.

| Symptom | Cause | Fix | Test |
| --- | --- | --- | --- |
| Whoever accepted a group member's request saw "Waiting to be accepted" | That acceptance is a request to the asker's link | `Conversation.HasAcceptedOffer` selects another text | `client.TestGroupMemberBecomesContact` checks the field |
| A shared link's dialog said that every admin sees the requests | A new admin lacks the earlier keys | The text says so | None |
| A newcomer's group was "Unnamed", unexplained | Only its author can send a name | A banner explains it. The approving admin is still not told | None |
| A search showed blank rows for files | It showed only the caption | It shows the summary | `TestListsAndDialogsNameTheirSubjects` |
| Two options of a poll looked alike among the votes | They were truncated | They wrap | The same |
| Enter sent a half-typed mention | Only Tab took the suggestion | Both do | The same |
| The screen locked during dictation | That presses no key | Any input is activity | The same |
| A block's confirmation named nobody | It had only the fingerprint | It has the name too | The same |
| A Spanish banner ended with "p.m.." | The time ends with a full stop | `endSentence` | The same |
| A long file name lost its start | Its end was kept for the extension | Its middle is removed | `media.TestSanitizeName` |
| A link that opened in a second tab was lost | Only that tab stored it | It is handed to the tab that has the profile | `checkSecondTab` in `browsertest` |
| **Restore a backup** was below a phone's screen | It followed the form | Without an invitation, it precedes the form | None |
| An appeal's limit was given in letters, and its timeout blamed the member's connection | The limit is in bytes, and the text was the general one | Both texts are corrected | None |

**Cost.** None.
