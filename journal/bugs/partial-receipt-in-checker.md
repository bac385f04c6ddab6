# The checker reported partial rounds under overload

**Found by** `hush-bench overload`, which had 3 to 41 violations in four of seven runs, and did not name them.

**Cause.** Since a boost has its own submission, a receipt can cover only a round's first slots. The checker still counted it for every write of that round, and so reported `partial_round` and `missed_deadline` for writes that the entry had refused. The clients had shown the right states.

**Fix.** An attempt records its slot, and a receipt covers only the attempts within its count. `hush-bench overload` prints each kind of violation.

**Test.** `TestReceiptCoversOnlyItsSlots` in `internal/bench/check`. Two overload runs had 10 and 18 violations before, and two had none after.
