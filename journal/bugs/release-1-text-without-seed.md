# A first release's texts to a new contact stayed hidden after its upgrade

**Found by** a model that wrote none of the code, reproducing recorded limits.

**Symptom.** An owner on the first release accepted an upgraded member's request. Its texts were `delivered`. The requester saw a gap, which became a loss once the owner had upgraded.

**Cause.** Those texts [lack a proof](release-1-contacts.md) of the member key, so the requester asks for them again. An answer needs the original franking seed, which the first release discards. The requests had also backed off, to as much as 34 hours.

**Fix.** The upgraded author gives such a text a new seed, and franks it again in a renewal. Its answer has the proof. The requester keeps a payload whose round differs from its head's until the renewal arrives, and asks again at the contact's first proof.

Keeping the unproven text until a proof arrives was rejected: any sender could withhold its proof for 29 days, and so use up the reporting window.

**Cost.** One more write for each such text, which gets a later round and another tag. The author must upgrade within 30 days of the text.

The second release discarded such a text without a gap. So an upgrade from it reads each requested contact's mailboxes again, from the request to the first shown text. If the proof preceded that upgrade, the text keeps its round, and has less time left for a report.

**Tests.** `client.TestTextOfRelease1ThatRelease2DiscardedIsShown`, `client.TestTextOfAnOwnerOnRelease1IsShownAfterItsUpgrade`, `client.TestFirstProofEndsTheBackoffOfAResendRequest`.
