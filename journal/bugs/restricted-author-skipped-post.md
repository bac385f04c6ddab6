# A skipped post is missing while its author may not post (open)

**Found by** the model that added [copies of skipped posts](snapshot-skips-posts.md), by reading. A simulation confirmed it.

**Symptom.** A member's welcome skips versions, and the group has since become announcement-only. The member lacks a non-admin's post of those versions until the restriction ends. Its history marks the gap.

**Cause.** A copy is a new post, which the reader judges by the current version.

**Fix.** None. The reader never had the skipped versions, whose keys every admin has erased.

| Design | Why it was not built |
| --- | --- |
| Accept a requested copy from a restricted author | Any restricted member could then post new texts to that reader |
| Add the original's trailer, which proves its round | It proves no channel and no role, so a member who was restricted all along could still post. Authors do not keep trailers |
| An admin relays the post | It would know the seed, and could forge the sender binding |
| The welcome lists the rounds in which each member could post, and a copy has the original's trailer | Not tried. It needs two new wire fields, and authors must keep trailers |

**Cost.** None, as nothing changed.

**Test.** `client.TestSkippedPostOfARestrictedAuthorIsShown` is an expected failure.

**Later.** Fixed: a welcome is to the version that added the member, who reads the original. `TestWelcomeGivesThePostsSinceTheAddition` covers it.
