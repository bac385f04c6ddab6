# Review of forgery and ignored reports

A language model that wrote none of the code read it as a dishonest sender, reporter, admin and single hop. This is no audit. It made three passes:
the first found nine faults, the second one, and the third none.

## The two primitives

Neither had a fault. Both were checked by reading, without a new proof.

| | Priority tokens (`internal/crypto/ratelimit`) | Author proof (`client/internal/deniable`) |
| --- | --- | --- |
| Construction | The algebraic MAC of Chase, Meiklejohn and Zaverucha, with one attribute. `K0` has no blinding term, and a holder proves no knowledge of its key at issuance, so the paper's proof does not apply unchanged | The ring signature of Abe, Ohkubo and Suzuki on two keys, one of them a MuSig aggregate |
| Soundness | A token needs `y` and `r·V`. The identity is refused as `U'`. Credentials on different bases cannot be added | Each coefficient hashes the whole list, so repeated or negated keys cannot cancel the reader's |
| Fiat-Shamir | Covers the label, the MAC, the report, and every base, result and commitment. 128 bits | Covers the label, the index, both keys, the group and the author key |
| Small order | Decoding multiplies by the cofactor, so a tag has one value | An author key of small order is refused. A small-order component gives a member key another fingerprint |
| Malleability | Scalars are canonical. A token's points have several encodings, and nothing depends on those | Scalars are canonical. Nothing depends on a proof's bytes |
| Nonces | 512 random bits | 256 random bits, hashed |
| Linking | The issuer's proof, under the directory's key, prevents a key for each member | A proof is deniable unless an admin lists a key that provably has no private half |
| Under a flood | 0.27 ms, and only for a genuine report | Only for a post that a roster entry signed, until its key is proven |
| Library | CIRCL 1.7 has blind signatures, an OPRF and proofs for one logarithm. None gives tokens offline. Its ristretto255 could replace `group.go` only | CIRCL has no ring signature or proof of a disjunction |

## Fixed

Each test failed before its fix.

| Role | Fault | Test |
| --- | --- | --- |
| Mailbox | On the day of a reader's upgrade, it backdated a control message, which has no trailer. That counted as the proof of a forged link's key | `TestBackdatedControlMessageProvesNoKey` |
| Mailbox | The same with a welcome that has no name, after which the admin posted as anyone | `TestBackdatedWelcomeProvesNoKey` |
| Hop | A forged request from before the upgrade renamed a member, and approving it replaced them | `TestUnauthenticatedRequestCannotReplaceAMember` |
| Entry | One altered bit in a credential removed a member's priority for good | `TestProfileWithoutAValidCredentialObtainsOne` |
| Sender | After an empty name, the next rename had no event | `TestEmptyNameCannotHideARename` |
| Sender | Repeating a request deleted the evidence to which the first note referred | `TestRepeatedRequestKeepsEachNoteReportable` |
| Sender | After a member's restore, it returned one of their texts many times, under new IDs | `TestContactCannotDuplicateAReturnedText` |
| Sender | Unanswered resend requests postponed the next by up to 34 hours, which did not count as its delay | `TestResendBackoffCannotShortenTheWindow` |
| Sender | Withholding the tail of a contact state moved its probe back by a day | `TestWithheldStateCannotRevealOlderTexts` |
| Reporter | A replay in a higher category let a junior suspend for a message after a senior's reinstatement | `TestReopenedCaseCannotUndoASeniorsReinstatement` |

## Left

| Limit | Why |
| --- | --- |
| By calculation, stacked delays reach four days, which leaves 28 for a report | A bound of two needs the round in which each record was discovered. A floor on the whole channel would hide honest texts from a member who was offline |
| After a restore, a contact can reveal an old text that had no hint, and chooses the position of a returned text | The restored profile has nothing to compare with |
| Moderation can refuse valid credentials to all members but one, or to one, and so recognize their reports. On a quiet day, ranks 0 and 1 are probably one member's | A token shows that its holder has a credential. A client cannot see what others were issued |
| Multi-use invites regain their uses if the entry is rolled back too | No record of the join remains. See [lost-state](lost-state.md) |
| A request stored before a client's upgrade is shown unproven. A clock that is ahead at the upgrade extends that time | Refusing them would lose waiting requests |
| With a hop, a member can replay another's signed post to a later member | Its author did write it, and a report names the account that replayed it |
| A sender can arrange text by where lines wrap | The width is the reader's, and is not in the evidence |
| Pebble's manifest keeps the boundary keys of deleted tables | It holds no value, and Pebble has no call that replaces it |

## Do the tests detect the faults?

On the first release, adapted tests showed the forged request, the forged post, the changed name of an old post, the lost evidence of two requests, and an agent that
answered any caller. Removing one fix at a time failed a test for each of these: the member's rendering, the pane's link to its list, the emptied page, the proof file,
a case's history, senior rulings, messages during a suspension, and the admitting invite. The Windows ACL compiles, and its test was not run.

Of the existing tests that changed, two check less. `TestReadsEqualWrites` measures sizes only after the handshake, whose messages carry 18 more bytes.
`TestAbsencePastRetention` counts deduplication entries before the absent member returns, and no longer after.
Both checks were restored later: `TestReadsEqualWritesDuringTheHandshake`, and a count of one entry after the return, for the one record that the member writes.
