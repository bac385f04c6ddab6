# A deletion during the download left no file to report

**Found by** a model, as an independent tester.

**Symptom.** The sender deleted a photo before its download ended. The reporter read that its copy was uploaded, and the moderator that it could still arrive. **Upload the file now** did nothing for a file that was not downloaded, and the dialog never showed the photo.

**Cause.** A copy held only what the message had downloaded, and a deletion or a block ends that download.

**Fix.** The copy keeps the locators, and **Upload the file now** downloads what it lacks. The dialog shows the photo, and the page and the commands say if the moderator gets only a preview. See [the report's copy](../report-copy-routes.md).

**Cost.** `copy_state` has the new value `downloading`.

**Test.** `client.TestChosenUploadDownloadsWhatTheSenderHasWithheld` and `browsertest.TestEachShownContentIsReportedFromThePage`.
