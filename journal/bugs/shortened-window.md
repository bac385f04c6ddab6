# A sender can shorten the reporting window (open)

**Found by** a model that wrote none of the code, reviewing forgery. Each trigger was reproduced in the simulation.

| Trigger | Time left in the test | Least time left |
| --- | --- | --- |
| A late last fragment without a hint, and then a `ContactState` that causes a probe of its day | 29.1 days | 28 days, by calculation |
| 100 texts before the threat, for a recipient with one round in 6 hours | 18.7 days | 2 days |
| A text without a hint, which the sender names in its answer after the recipient's restore | 12 days | 2 days |

The floor of 2 days holds because no client shows a text that is over 30 days old, and moderation accepts its report for 32.

**Cause.** The window starts at the round that the trailer binds. A hop cannot attest when a member read a text without learning that.

**What is fixed.** An answer could name any round of the last 30 days, even for a backup of a minute ago. It now counts only from a day before the rounds that were requested, so the loss is at most the backup's age, a day, and the time that the contact takes to answer.

**Why the rest stays.** The recipient can only show a late text, discard it, or hold it for a [renewal](late-resend.md).

| Trigger | Discarding | A renewal |
| --- | --- | --- |
| Combined delays | A probe also finds honest texts that preceded an acceptance | Its own hint can be late, and it needs an upgraded sender who is online again |
| Backlog | An honest sender's burst produces the same records, and is `delivered` | It waits behind the same backlog |
| Restore | The restored profile cannot tell the text from one that the lost profile showed. For a contact that the log adds, it has matched no hints | An honest text gets a second tag, and is lost if its sender does not return |

Each change would lose honest, delivered texts, to lengthen a window that still leaves two days after the text appears.

**What was tried.** A contact's state or history answer caused no probe of rounds whose hints the profile had matched. That closed the first and the third trigger, and passed the model. It was undone, because live reads show a text without a hint in the index. A sender could then show a threat that the victim's restore erases, which `TestRestoreRecoversATextThatOnlyLiveReadsShowed` demonstrated. It also hid the delivered text that `TestWithheldStateCannotRevealOlderTexts` expects.

**Tests.** `client/window_known_issues_test.go`. `TestHistoryAnswerCannotRevealATextFromBeforeTheBackup` passes, and the other three are expected to fail.
