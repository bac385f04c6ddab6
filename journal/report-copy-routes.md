# Getting a reported file to its case

## The problem

Testers found six ways in which a verified case never got its file, or got it days late. The copy was tied to three things that change: a message's ID, the newest report, and the message's own download. Its only default route needed the foreground.

## What a copy belongs to

It now holds the franked description and the locators of its file. Any download with that digest extends it, and it can download by itself.
One copy for each report was considered. It would upload a file twice for a follow-up, at two cover uploads a day. One copy whose seed follows the best report needs no second upload.

## A file that the member lacks

| Option | Result |
| --- | --- |
| Continue a download after a deletion | A deleted file is promised to be fetched no more, and a block would still end it |
| Download at each report | The exit sees a read of that file just after a report, which is why moderation never reads the original. It also puts a file on the device that the member may not want |
| Download at a random later time | Reads of a deleted file are rare, so the exit could still guess |
| **Download with Upload the file now** | Chosen. That choice already trades privacy for time, and its warning names this too |

The moderator still cannot tell a late copy from one that will never come. A flag in the filing would be stale once the file arrives. The console says that both are possible.

## Data saver

| Option | Result |
| --- | --- |
| Tell the member that only an immediate upload works | The members who save data would have only the route that can identify them |
| Send each due cover upload in the background | A member who alternates would spend most of them in the background, where few files leave, so they would hide less |
| **Send it there once it is a day overdue** | Chosen. The rate is the same for everyone, and a member who is in the foreground daily is unaffected. It costs Data saver 2 uploads of 182 KB a day (computed) |
