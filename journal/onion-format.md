# Onion and reply formats

## Problem

A foreground client exchanges two onions and two replies a second, within 25 MB an hour: 3,472 bytes per slot for everything. Hops recompute
rounds after crashes, so every server-side operation must be deterministic, and safe to repeat.

## Decisions

The alternatives were judged on paper only, except where a figure or a test is named.

**Nested HPKE, not Sphinx.** The chain is fixed, so an onion's size need not hide its position. Sphinx would save four of the five 32-byte
ephemeral keys, but costs each hop a second scalar multiplication, and that is the dominant cost of mixing.

**A layer carries a 16-byte mask seed, not the mask.** The Onion Franking reference code puts the whole mask in each layer. For our trailers that
would be 3,695 bytes, against 80. The seed is the AES key, with no derivation at the hop. The previous hop knows the plaintext under every mask, so a fixed IV would
allow one key search against all onions ever sent. With the round and position in the IV, a search covers one batch.

**Replies use SIV, not AES-GCM.** The first plan was GCM with a zero nonce, since each reply key is used once. But an exit that recomputes a reply may get another
result, such as `none` after a timeout and then `stored`. Two GCM ciphertexts under one nonce reveal the authentication key, and hop 4 could then
forge a result. Binding the reply pass should prevent the second release; with SIV, authenticity does not depend on that. The overhead is the same 16 bytes.
Sealing a 1,695-byte reply takes 4.0 to 4.1 µs, at the exit only, against 1.1 to 1.2 µs for a stream layer. The envelope needs a deterministic AEAD anyway. Go's standard
library has none, so `internal/symmetric` composes HMAC and CTR.

**`enc` needs no canonicalization.** X25519 gives one shared secret for several encodings: with the top bit set, or with a torsion point added. If such a copy
stayed valid, a dishonest hop could get it past duplicate detection and look for two equal inner onions. We expected to need a check. But DHKEM hashes the bytes of
`enc` into the shared secret, so the copy fails authentication; `TestEquivalentEncIsInvalid` shows both cases. A check of the encoding would have missed the torsion
case anyway. A faster implementation must hash `enc` as received.

**The formats were implemented twice.** The test vectors come from a separate Python implementation on pyca/cryptography, with its own HPKE key
schedule. It matched at the first run. Both have the same author, so this catches coding errors, not design errors.

## Costs

On `crypto/hpke`, one core of a shared AMD EPYC VM, range of three runs (`go test ./onion -run - -bench . -cpu 1 -count 3 -benchtime 200ms`): peeling a
layer takes 81 to 84 µs, and building an onion takes 740 to 752 µs. At that rate, simulating 25,000 foreground members needs 37 cores. So every hot function takes
a batch, and the builder takes one of different members and rounds.
