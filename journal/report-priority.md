# Priority, later reviews and rollbacks

## One member could bury the queue

Reporters are anonymous and choose the category. One member reported 150 senders' harmless posts as threats in 30 s, and the next real threat ranked 151st.
Nothing in a report distinguishes the two, so the queue needs a budget for each member that moderation cannot link to the member.

| Option | Bytes in a report | Why not, or why |
| --- | --- | --- |
| Blind RSA tokens | 288 | A third fragment for texts over about 120 bytes, and the problem of the next row |
| Blind tokens from a VOPRF, fetched for each period | about 50 | Moderation sees each member come online once a period. A member who returns, fetches tokens and reports is identified by timing. A restored backup loses its tokens |
| The same, issued by the entry | about 50 | Every entry shard needs a replicated row for each member and period, which must move with the member |
| A credential on the member key, with no state | 144 | Unlinkability needs the key's Diffie-Hellman values to be unpredictable. Contact requests authenticate with X25519 under that key, so a link's owner could test whether a token is a given member's |
| **A credential on a separate key, issued once with the join** | 144 | Tokens are made offline, for any day. Moderation stores one key for each member |

Only the last was built. It is an algebraic MAC and two Schnorr proofs on `edwards25519`. CIRCL's proof of equal logarithms cannot express the issuer's
proof: splitting it in two reveals the MAC of zero, from which a member could forge any number of credentials.

The first idea was a few equal tokens a day. Ten members with three each fill a page of 25. Tokens therefore have ranks, and the queue serves everyone's
first before anyone's second: behind ten flooders, a member's first threat of the day is 11th, and the second is 22nd.
Spam has no tokens, because prioritized spam would outrank the fourth threat of a member whom a crowd attacks.

A token takes 0.27 ms to verify and a credential 0.61 ms to issue. With 8 cores at a load average of 120, intake ran at 10,700 and 11,300 cases/s without
tokens, and 6,400 and 6,500/s when every report had one. Honest members spend fewer than one a second. A flood of 2,000 invalid tokens a second costs under one core.

## A dismissal answered every later report

A sender can build the same report as the recipient, byte for byte, and so could have its own message dismissed first.

| Option | Result |
| --- | --- |
| Reopen for a higher category only | The sender reports in the highest |
| Also reopen for a token | The sender first sends three decoys, which use up the recipient's tokens |
| Always reopen | Moderators can never close a replayed case |
| Tell a later reporter that the case was already dismissed | It tells a sender that a recipient has reported |
| **Reopen at once for a category or a token. Other reports share a review at the end of the queue, the first at once and then one each 48 hours** | Every dismissal that a reporter is told of follows that report |

## A rollback gave false rejections

Recovery assumed that a majority of the hops holds every directory. With their disks rolled back too, a genuine report had no directory and was `rejected`.
Answering `unavailable` for an epoch without a directory is not enough: the restarted hops publish new keys for the current epoch, and the genuine
chain fails under those. So a reporter names its keys, and for a report that names none, a directory counts only if it was issued before the message.

Putting each invite's use count in the entry's list would restore the counts exactly, but the entry could then match each join to an invite. The list
carries only the time of the last admission, and a rollback past that time revokes the older invites.
The first version listed that time only from a timer, which each sanction postponed. A test that suspended a member right after a join found it.
