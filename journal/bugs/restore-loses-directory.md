# After a restore, members used a directory that the network had lost

**Found by** a model that wrote none of the code, testing the core.

**Symptom.** A hop lost its keys, and every server was then restored from an earlier backup. The entry refused each submission of every existing member, whose status stayed online.

**Cause.** Members held the second directory of each epoch, and chose it for its higher serial. No server had it.

**Fix.** `Hello` lists a member's directories, so `Welcome` now asks for those that the entry lacks. Gossip spreads them, each hop whose keys differ publishes again, and moderation issues a newer directory. No client ever falls back to older keys, and one upgraded member repairs the network for all.

**Cost.** Two new fields of the member protocol, which older programs ignore. A connection can make the entry verify up to eight directories. Rounds abort until the new directory is issued.

**Test.** `operatorcli.TestRestoreFromBeforeNewHopKeys`.
