# Copies after a loss show the wrong one of their sender's names

**Found by** a model that wrote none of the code, testing a fix on a real cluster.

**Symptom.** Texts from before a rename had the new name, and later ones the old name.

**Cause.** A text takes the name of its round, and a backlog of copies is written newest first.

**Fix.** A reader also orders each author's names by sequence number. An author chooses those, so they count only for a message that may be a copy: the signed indexes show a loss or an outage between its sequence number and its round. Such a name corrects the texts that overtook it, if they were stored since the loss began. A name that is already superseded still gets a rename event.
A group's announcement is not written again, so the first post after a rename carries the name too.

Writing the copies in order was rejected: new texts would wait again, and a copy of a text whose rename survived would still have the later name.

**Cost.** A profile keeps up to 8 more names for each author. A post after a rename can take one more record. After an outage, a dishonest author can give a text an earlier name of its own, or give its new name to its texts since the outage. The history shows each such name in an event, and each stays reportable. A rename's event can follow the copies that have the name.

**What stays.** A post of an earlier release lacks the name. If its rename was lost unread, it shows the previous name: `client.TestCopyOfAPostOfRelease2KeepsItsSendersName` is expected to fail.

**Tests.** `client.TestCopiesAfterALossKeepTheirSendersName`, `client.TestSequenceNumberSelectsNoNameWithoutALoss`.
