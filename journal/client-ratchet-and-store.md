# The ratchet library and the encrypted store

## Ratchet

The mix shuffles the messages of a round, and retries reorder more. An earlier trial of mautrix's goolm, which keeps 40 skipped keys,
lost 53 of 100 shuffled messages. go.mau.fi/libsignal keeps 2,000 per chain. It is GPL-3.0, so Hush is too.

Reading its source (v0.2.1) showed three things that its interface does not:

| Finding | Answer |
| --- | --- |
| It keeps the five newest receiving chains, so a message that five round trips overtake is lost, after its sender saw `delivered` | The wrapper keeps only chains with gaps, up to 64. A test delays a message by 100 round trips |
| CBC decryption panics on a partial block under a valid MAC, which any contact can send | The parser rejects it |
| It passes message keys to a global logger whose default prints errors to standard output | The logger is replaced. The formatting still runs |

Encrypting and decrypting 150 bytes, with the state decoded and encoded on both sides, takes 113 µs within a chain and 449 µs with a
ratchet step (`go test ./client/internal/ratchet -bench Message`, on a loaded machine). Our framing is 43 bytes plus CBC padding.

The wrapper now takes the Diffie-Hellman step itself, through the state's public setters, for [a fifth of the cost](load-generator.md#at-full-size).
A test runs it against a peer that uses only the library.
Moving the whole state into the wrapper was [built, measured and rejected](client-cpu.md#the-ratchet).

Channel keys come from the identity keys and not from the ratchet. Ratcheted addresses would hide past addresses from a thief, but
a restored backup could then never find its contacts again (judged on paper).

## Store

| Option | Result |
| --- | --- |
| modernc SQLite with an AEAD per value (on paper) | Ordered keys stay readable, and show the number of conversations and of messages in each |
| ncruces SQLite with its Adiantum VFS and page checksums (chosen) | Nothing is readable. Opening 100,000 messages takes 0.26 s, Argon2id included. A cold build of the library took 20 s. It detects corruption, but not the rollback of a page |

A wrong guess: that `EnableChecksums` does nothing on a database that has them. Before any statement has read the header, it runs
`VACUUM`, so every open rewrote the whole file. The corruption test exposed this by failing at open instead of at the read.

Transactions have no rollback in memory. A failed commit stops the client, and recovery is the ordinary open. A test fails each of a
scenario's transactions (about 60) in turn, once with the write lost and once with it durable.
