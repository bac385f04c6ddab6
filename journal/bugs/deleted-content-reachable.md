# A request and a pin's copy ignored a deletion for everyone

**Found by** a model, as an independent tester.

**Symptom.** A former contact's deleted text was still shown as a request, and a search matched its hidden edit. A new member could list and download a pinned file after an admin had removed the post.

**Cause.** Only a text in a listed history had its deletion applied.

**Fix.** `files.Table.IsDeleted` also covers a pin's copy, and decides each display, download and forward. A request applies deletions, and a search there matches the shown version. Both stay reportable.

**Cost.** A request's JSON has `is_deleted`.

**Test.** `client.TestCopyOfADeletedPinIsOnlyEvidence` and `TestRequestHidesADeletedText`.
