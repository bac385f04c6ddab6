# One failed entry replica failed a read round for every member

**Symptom.** If a replica failed between a read round's plan and its Peel task, the members of all other replicas got `OUTCOME_FAILED`.

**Cause.** Each lane bound its own input, and each Shuffle task needed every lane. Nothing could record that a lane was left out, so leaving it out would have broken I4.

**Fix.** Hop 1 binds later. A Peel task's output stays within the operator, so each Shuffle task binds the digests of the lanes that it received, and a lost lane is an empty part.
A first version bound only the elements of its own partition. A refusal would then have told hop 2 which partitions held the onions of a changed lane.
A lane that was only suspected, and is missing from some partition, answers `OUTCOME_FAILED` to its own members. A round now has P bindings at hop 1, and not one for each lane.

That version also let a repeated Shuffle task choose its lanes again, so a false suspicion made its binding fail. The binding now lists the omitted lanes, and a refusal returns it.
The task then drops those lanes, and waits up to 3 s for the others (`TestRepeatedShuffleMixesTheBoundLanes`).

**A node that holds a lane and has released a shuffle of it** took the only copy of that permutation's input with it, and the round failed. I first thought that only replicated lanes could fix that.
Instead, the partition's Unshuffle task runs on the second candidate, which therefore shuffles too. Either node can then finish the round. That costs a second transfer and sort, and no cryptography.
It is left out if the second candidate is in another site, because every read would take two more round trips between sites. Dedicated workers at hop 1 need none of this.

With two shuffles, one may not reach a lane that the other has bound. It then tells its consumers to ask the other, where it used to fail the round after 3 s.

**Test.** `TestLostLaneIsLeftOutOfItsRound` and `TestNodeFailuresDuringAReadRound` in `internal/role/entry`, and the last check of `TestReadRoundIsBoundAndRepeatable` in `internal/role/mix`.
