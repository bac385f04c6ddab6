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

**Why no client can fix it.** Three requirements conflict, and any two can be met:

1. A member who returns within 30 days sees each delivered text.
2. A member has 30 days to report what it sees.
3. Moderation erases the keys that name a message's sender 32 days after its round.

A text that is first shown on day 29 needs its key until day 59, unless its author franks it again, which an abuser declines. The recipient cannot tell an abuser's delay from an honest backlog, so it cannot refuse only the former.
Having the mailbox tier timestamp a hash of the evidence within the window does not help, because moderation can no longer open the sender envelope afterwards. Filing the evidence itself in advance would give moderation every late text without the member's consent.

**Giving up the third was tried.** With `directory.ReportWindow` at 60 days, all three expected failures passed, and so did that of a [late admin](late-admin.md). It was not kept.
The keys of every message would exist 60 days instead of 32, so a seizure of moderation's disks would name the senders of almost twice as many leaked texts. The mailbox tier's retention of reports, decisions and hints follows the same constant.
The promise is 30 days from sending, and that holds. A network that prefers the longer window needs that constant to become a parameter of its genesis.

**What the member is told.** A message that is read over two days after its round has `Message.IsLate`. `hush read` and the page show its `ReportableUntil` beside it, and no longer only in the report's dialog.

**Tests.** `client/window_known_issues_test.go`. `TestHistoryAnswerCannotRevealATextFromBeforeTheBackup` passes, and the other three are expected to fail.
