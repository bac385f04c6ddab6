# A second restore from a newer backup left its texts unread

**Found by** a model that wrote none of the code, testing faults on a real cluster.

**Symptom.** The operators restored an old backup, a recipient came online, and they restored a newer one. A text from between the backups was stored, `delivered` and never shown.

**Cause.** The recipient had passed its round as not committed. The sender was offline meanwhile, and saw no loss.

**Fix.** A client keeps its last 16 gaps: accepted losses, and runs of rounds that did not commit. If a later loss starts inside one, the earlier part has returned. The client probes the daily mailboxes of that part, and asks each contact for the rounds of its texts. Fetching the indexes again would need a session that moves backward.

**Cost.** A direct text appears only once its sender is online. A gap is forgotten after 16 later ones of three rounds or more.

**Test.** `client.TestTextOfANewerBackupIsRead`, `client.TestTextOfABackupThatFollowsAnAcceptedLossIsRead`.
