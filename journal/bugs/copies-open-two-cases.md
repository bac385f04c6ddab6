# One post opened two cases

Models that wrote none of the code found this on real processes: after a restore of every server, and for a post that was written again for a new member.

**Cause.** A case's ID covers the message's round, and a copy is franked in a later one.

**Fix.** Moderation indexes cases by sender, seed and content, and files a copy's reports under the first case. A copy that was sent after the ruling opens a new case, because a sender can reuse a seed on purpose. We rejected sending the first trailer with the copy: its author knows the seed, and could forge the sender binding.

**Cost.** One row for each case, in version 3 of the state machine. Cases from before the upgrade have none. A sender who repeats a text with one seed while its case is open has one case with more reports.

**Test.** `TestCopiesOfAMessageHaveOneCase` in `state`, which fails without the fix.
