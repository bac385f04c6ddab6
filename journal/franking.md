# Franking: what a report proves, and to whom

## Problem

A recipient must be able to prove a message's sender to a moderator for 30 days, although no server sees both ends of the
message. The obvious design stores a tag per message at each hop: 1.8 billion entries that can be lost, and that record the
permutations if they are seized.

## Sources

- **Onion Franking** (Gregoire, Pierce, Eskandarian, NDSS 2025). We read the reference code, GitHub
  MatthewGregoire42/message_franking_crypto at 966cc1e: the common, general and optimized schemes, and excerpts of the other two.
  We did not open the paper. The sender commits to the plaintext with an HMAC. The moderating server MACs the commitment with a context string. Each server
  XORs that trailer with a mask, which it finds in its onion layer and which the recipient regenerates from a seed. In the base schemes the recipient
  checks only an unkeyed hash of the trailer, so it cannot tell a valid MAC from garbage. Two variants add trap tags, or a zero-knowledge proof
  about a committed MAC key. The attestation remains a MAC, so its key's holder can attest to anything.
- **Fast Message Franking: From Invisible Salamanders to Encryptment** (Dodis, Grubbs, Ristenpart, Woodage; ePrint 2019/016). Abstract only.
  Franking needs compactly committing encryption, a notion that it credits to Grubbs, Lu and Ristenpart. Facebook franked attachments
  with AES-GCM, which does not commit, and a sender could deliver an image that could not be reported.
- **Hecate** (Issa, Alhaddad, Varia; ePrint 2021/1686). Abstract only. An anonymous sender spends a token that it obtained
  from the moderator in advance.

## Options

All but the last were judged on paper only.

| Option | Why not |
| --- | --- |
| A stored tag per message at each hop | The state above |
| Onion Franking unchanged | Its trailer is 138 bytes against our 1,125. But the first server can frame any member, and can void a report undetected |
| Its committed-key variant | The recipient can check the MAC, but framing remains, and hops 2 to 5 attest to nothing |
| A MAC per hop, checked online | The recipient cannot check it, a hop that loses a key voids reports, and a report flood reaches the hops |
| Hecate's tokens | Moderation would have to issue a token for each of 60 million messages a day, and would learn each member's volume unless that were padded too. Our entry already authenticates every onion |
| A sender signature that the recipient can read | An informant could prove every message to an employer |
| **A signature per hop, and the sender's signature in a sealed envelope** | Chosen |

## Decisions

**The tag commits to the plaintext, and to its kind.** No report holds a ciphertext, so it does not matter that AES-GCM and the
end-to-end cipher do not commit. The tag's HMAC key is always 32 derived bytes: HMAC is not binding over keys of varying length, since it pads
short keys and hashes long ones.

**One function verifies chains,** for recipients and for moderation. The attachment attack was a gap between what a client displays and what a
moderator accepts. Ed25519 offers the same gap: a batch verifier at the entry accepts a signature whose `R` has a torsion component, and
`crypto/ed25519` at moderation refuses it. Any sender could then turn reports about them into `entry_fault`. Both sides use ZIP 215, and a test builds
such signatures and confirms that `crypto/ed25519` disagrees. ZIP 215 accepts forgeries under all 14 encodings of small-order keys
(the test confirms that too), so those keys are refused first.

**The message ID covers the round, the tag and the envelope.** The first idea was `H(seed, content)`, which is stable across retries.
But the sender chooses the seed, so a harasser could attach each repetition of a threat to a case that was already closed. A hash of
the report fails the other way: a hop can commit to one message in many trees and open many cases.

**Control content has no payload.** If keys or group IDs were franked, one wrong call could put them in a report.

**The sender binding has 16 bytes.** A sender who spends 2^64 work on a collision between two keys, and gets both certified, can have one message
shown under one of their accounts and reported under the other. That did not justify 16 more bytes in every reply.

## Known limit

The sender binding is unsigned, so that it proves nothing to an outsider. Any one hop that colludes with a sender can therefore XOR
it into another member's. A message sent through an accomplice's account is then displayed, and its report names the accomplice, who did sign it.
`TestSenderUsingAnotherAccount` pins this, and `TestReportNamesTheShownAuthorDespiteAColludingHop` is expected to fail.

## Costs

Library cryptography, one core of a shared AMD EPYC VM, range of three runs: `go test ./franking -run - -bench Verify -cpu 1 -count 3 -benchtime 200ms`.

| Operation | µs |
| --- | --- |
| Genuine report (six signatures) | 476 to 499 |
| Report with an altered chain (the exit's signature is checked first, and covers the others) | 104 to 106 |
| Report with altered text (no signature is checked) | 21 to 22 |
| Member signature, alone | 79 to 82 |
| Member signature, in a batch of 64 | 40 to 41 |
| The same with one invalid signature, so that all 64 are verified again | 116 to 122 |
