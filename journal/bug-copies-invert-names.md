# Copies after a loss show the wrong one of their sender's names (open)

**Found by** a model that wrote none of the code, testing a fix on a real cluster.

**Symptom.** Texts from before a rename had the new name, and later ones the old name.

**Cause.** A text takes the name of its round, and a backlog of copies is written newest first.

**Fix.** None was tried. Sequence numbers would give the order, but an author chooses those.

**Cost.** None.

**Test.** `client.TestCopiesAfterALossKeepTheirSendersName` is expected to fail.
