# After the entry's clocks were briefly ahead, members sent nothing for minutes

**Found by** a model that wrote none of the code, testing clock faults.

**Symptom.** The entry's clocks were 140 s ahead for 10 s. Rounds then committed, but a text stayed `queued` for 138 s.

**Cause.** Clients follow the entry's clock, and filled rounds up to 160 s past the last signed one, a margin that background members need. A round is never filled twice, because that could repeat a tag. So nothing was filled until the time had caught up.

**Fix.** The session projects the signed decisions forward on its monotonic clock, and fills no round more than `round_timeout` plus 5 s past that. A jump of the entry's clock does not move this bound, and a background member's long gaps do not tighten it.

**Cost.** An error of under 15 s still delays a member by that error. A member who connects after over 15 s without any decision sends only cover until the next one.

**Test.** `TestJumpOfTheEntryClockFillsNoRound` in `internal/client/session`.
