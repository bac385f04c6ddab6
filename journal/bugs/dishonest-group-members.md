# A dishonest member or admin could exclude a member, replay a post or end deniability (partly open)

**Found by** models that wrote none of the code, in the reviews of [forgery](../review-forgery.md) and [subgroups](../review-pairs-and-subgroups.md). Each case was then shown in the simulation.

## A false subgroup key (fixed)

**Symptom.** An admin wrapped a false subgroup key for one member. At another admin's later removal, that member derived a wrong group key, and its posts reached nobody.

**Cause.** The member did not compare the key with the subgroup's public key. Its version checks then named a key that no admin knew.

**Fix.** It compares them at each removal. After a mismatch it sends a check that names the previous version, so an admin answers with the snapshot, and it writes its posts again.
Refusing the change instead would keep it on a key that the removed member has.

**Cost.** One scalar multiplication for each removal. Until the subgroup is replaced, the member needs an admin's answer after each removal. An admin can still wrap a false secret in its own removal, which gains nothing over removing the member.

**Test.** `TestFalseSubgroupKeyExcludesNoMember` in `client`, which fails without the fix.

## A replay to a later member (open)

A member writes another's signed post again, and a hop changes the sender binding to the author's. A later member shows the post, whose text the author did write. Its report names the replaying account.

| Option | Why it fails |
| --- | --- |
| The reader checks which account sent the record | Only moderation can open the tag. A binding that no hop can alter and that the reader can verify would be a new franking format |
| The reader refuses a post that was composed before its addition | An author who was offline writes such posts honestly, and they are `delivered` only if the new member gets them. `TestNewMemberShowsAPostUnderThePreviousKey` requires that |
| The signature covers the version | A post's ID is the digest of its signed envelope, so each copy would be a new message to released clients. Readers must also accept the posts of those clients, which have no such signature |

**Test.** `TestMemberAndHopCannotReplayAPostToALaterMember` in `client` is expected to fail.

## A key without a private half (open)

An admin lists an author key that is a hash. Nobody can sign for the roster's aggregate, so a later proof can only be the author's.

A proof of possession for each key would exclude the hash. It would double a snapshot, and released admins send none. It would not end the attack either: the admin can list the key of the outsider
whom it wants to convince, with that outsider's proof. A proof must convince every member, and an admin chooses the members.

**Test.** `TestAuthorProofIsDeniableWithAKeyThatIsAHash` in `client` is expected to fail.
