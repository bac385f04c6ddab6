# A proof verified with the answer to another report

**Found by** a model that wrote none of the code, testing reports.

**Symptom.** A reporter copied the dismissal of a spam report into the proof of a later threat report about the same message. `check-proof` then showed a dismissed threat, while that case was open.

**Cause.** An answer named only the hash of the encoded report, which all reports of one message share.

**Fix.** An answer also signs `filing_hash`, of the answer secret and the category. Comparing rounds alone would not do: it accepts the answer to a later report, and refuses an honest proof whose earlier attempt was stored but lost its acknowledgements. The client ignores an answer with another hash, so that moderation cannot make a proof invalid.

An answer of the first two releases has no hash. If it precedes the acknowledgements, the proof of a first attempt is refused, and that of a later attempt is shown without it. A rejection is exempt, because it is true or false of every report of the message. The proof's directories and answer must also be encoded exactly: 3 of 64 altered bits had turned a directory into an unknown field.

**Cost.** 18 bytes in each answer, which is padded anyway, and in each stored answer. Released clients accept the new field. An answer without a hash to a later report still verifies in an earlier proof.

**Tests.** `client.TestProofRefusesTheAnswerToAnotherReport`, `client.TestModerationCannotInvalidateAProof`, `client.TestProofRefusesEachAlteredBitOfItsDirectories`.
