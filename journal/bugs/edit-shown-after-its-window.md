# An edit first appeared when its reporting window had ended

**Found by** a model, as an independent tester.

**Symptom.** An edit that preceded its post by 31.95 days, and one in a request that was accepted after 33, appeared as unread. Their reports were `expired`. From reading, so did a reaction, and a collapsed text that was expanded late.

**Cause.** The age of content was checked when it was stored, and these are shown later.

**Fix.** `revealActions` runs whenever a text or a conversation becomes visible. It erases the edits and reactions that are over 30 days old, and marks those over 2 days old as late. A collapsed text of that age stays collapsed.

**Cost.** Such a message shows its original text.

**Test.** `client.TestEditThatPrecedesItsPostIsShownOnlyWhileItIsReportable`, `TestAcceptanceShowsAnEditOnlyWhileItIsReportable` and `TestCollapsedTextIsExpandedOnlyWhileItIsReportable`.
