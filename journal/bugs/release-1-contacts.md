# Clients of the first release and upgraded ones lost texts in new contacts

Found by a model that wrote none of the code, reproducing recorded limits.

- **Symptom:** Texts in both directions were `delivered` and never shown, without a notice, also after both had upgraded.
- **Cause:** A requester paired its texts before it knew the owner’s release. It discarded an owner’s texts that had no proof of the member key, and an upgraded owner added no proof.
- **Fix:** A requester pairs texts only after the acceptance. An upgraded profile proves its key to each contact. A text without a proof is marked as a gap and requested again.
- **Cost:** A report shows that a text from before an acceptance is not a post. Texts, requests and posts without a proof are still not shown, because a link or a roster can claim any member key. A contact’s texts [appear once it has upgraded](release-1-text-without-seed.md).
- **Test:** `TestFirstTextIsReadableByAnOwnerOnRelease1`, `TestTextWithoutAProofIsShownOnceItsAuthorProvesItsKey`. `TestTextOfAnOwnerOnRelease1IsShown` and `TestRequestOfRelease1IsShown` are expected to fail: their records equal the forgeries of `client/impersonation_test.go`. The same holds for `TestPostOfRelease1IsShownToANewMember`.
- **An admin’s departure** was ignored too, because that release does not demote an admin before it leaves. In an unguarded group it now counts if its author has proved no key and another admin remains: `TestDepartureOfAnAdminOnRelease1IsApplied`.
- **Why a post stays withheld after its author’s upgrade:** Keeping it until the proof arrives would let any author use up the reporting window by delaying its proof. A new copy needs the original envelope, whose seed that release discards, and a new envelope has another ID, so the earlier members would show the post twice.
