# New texts waited behind over 1,500 copies, and behind copies of snapshots

**Found by** the model that fixed [the backlog of copies](backlog-of-copies.md).

**Symptom.** After a loss, a chat with over 1,500 copies sent no new text until the count had fallen to that. An admin sent no post until it had written each lost snapshot again.

**Cause.** An absent contact's ratchet skips at most 2,000 keys, so the whole chat kept its order, although that limit is for one chain.
A new member refuses what its admin wrote over a day before its snapshot, so posts followed every snapshot.

**Fix.** Only envelopes whose header shows over 1,500 earlier messages in their chain, or the previous one, keep their order, and they follow the others. If the newest copy is one, new texts start another session.
An admin's new text overtakes copies of snapshots. If the last of those is over a day late, the admin writes its posts and its name again.

**Cost.** Until it is answered, the new session has the contact's identity key as its prekey, as after a profile restore. The copies of a chain beyond its 1,500th message are written oldest first.

**Test.** `TestNewTextOvertakesAnyNumberOfCopies`, `TestNewTextOvertakesTheCopiesOfALongChain` and `TestAdminsPostOvertakesCopiesOfItsSnapshots` in `client`.
