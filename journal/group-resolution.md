# Resolving a group's versions

## Problem

A version's successor was the first valid change in its mailbox. When the servers lost that change, an admin who had missed it could write another, and the group forked.
Members erased superseded keys at once, so the fork needed a protocol just to be noticed: six kinds of claim, merges through an admin of both branches, warnings for later members,
readmissions of members who had read a discarded removal, and copies of the posts of skipped versions. Of the client's 186 recorded bugs, 43 were in joins, removals and forks,
and five open ones had no fix in that design.

## Options

| Option | Result |
| --- | --- |
| Keep repairing | Each order of arrival needed its own repair, and a fork without a common admin could not end |
| Merge concurrent changes, void those of a removed admin, and rank admins by seniority (on paper) | Unsound. An author chooses its parents, so it can void its own past. Two concurrent removals give each key to the other removed member. Subgroups and author proofs need one roster |
| Trust the round that a repetition claims | A removed admin claims an earlier one |
| **Let a trailer certify the round of a lost change** | Five hops have signed it, and a signed index shows whether that round was lost. Every member can compare two rivals alone |

`ResolveState` and its property tests came first. Three mutations showed that the tests can fail: certifying any trailer fails `TestNoAdminRewritesThePast`, dropping the tie-break fails
`TestResolutionIgnoresOrderAndRepetition`, and omitting the secret from the next key fails `TestRemovedMemberDerivesNoLaterKey`.

## Where the design on paper was wrong or incomplete

- **The round of a lost copy must not count.** Only its readers know it. A change whose head precedes the loss has no trailer of a lost round, so its witnesses would have kept it while everyone else took the rival.
  Such a change now orders last until a retransmission is stored. Accepting trailers from shortly before a loss was rejected: an admin could collect one each minute, and use any outage.
- **The least ID is no tie-break within a mailbox.** A reader would have to wait for the end of the round, and would disagree with members who applied the first change before their upgrade. A member stores only a channel's first valid change, and IDs order what remains.
- **"Propose a discarded change again if its author is still an admin" lost removals.** An admin who removed a harasser and then left would have its removal dropped. The author's role when a mailbox stored the change counts too.
  The claimed or certified round does not, or a former admin could publish a hidden removal later (`TestFormerAdminCannotBackdateAReproposal`).
- **A change named its version only by number.** On a fork, any member could replay an admin's change from one branch on the other. It now has 8 bytes of a MAC under its version's key.
- **A welcome needs no keys.** It is to the version that added the member, who reads the later changes like any returning member. That needed no new format.
- **One author key was not enough against keyless roster entries.** In 1,500 random schedules of 24 requests, deletions, departures, approvals and removals, 6 still ended with one. Requests through one link shared a welcome channel,
  so the answer to the first ended the second. With a random channel for each request, 1 of 1,200 remained: a ninth request displaced one that was then accepted. A displaced request is now withdrawn.
- **A post was shown before the retransmission that refuses it.** The fork channel waited for a rival change, which waited for the post. The change now overtakes the post.

## Costs

A retransmission carries a trailer. After an interruption, each version that was current during it has two or three more channels to probe for 30 days, where it had one.
Retaining them for every brief interruption would cover almost every version of a busy group, so only those of 30 s or more count, and the newest four.
The first attempt also retained a new group's first version, whose probes made `TestNewMessageOvertakesAWeekOfBacklog` miss its 1.5 s.

A change that no loss affects is applied to the current version alone. Otherwise the client resolves the whole history, which is linear in the changes of 30 days. That was not measured for a large group.

Members derive a change's franking seed, so a member and moderation together can attribute a change to its admin. A profile holds 30 days of superseded keys, which it could already recover from its log.

## Checks

The model checker ran seeds 2000 to 2099 of seven mixes with groups, losses and restores. One seed failed, with a direct text and no group.
Three process-level reproductions had an admin accept a request after its author had deleted the chat, and the admin no longer lists such a request.
Their checks are now `TestSecondDeletionKeepsTheKeyOfAnAcceptedRequest`, `TestRestoreKeepsAWithdrawal` and `TestRestoreKeepsTheNicknameOfAGroupAfterAWithdrawal`.

## Not built

- A retransmission does not carry its directory. If a directory is lost with the change, its witnesses and the others can order a rival differently. Version checks then report the fork, and a link ends it.
- A removed member reads only fork channels, so it gets no retransmitted post from before its removal.
- Nobody but the author of the code has yet tried to make a removed member read, or an admin rewrite the past.
