# One failed entry replica failed a read round for every member

**Symptom.** If a replica failed between a read round's plan and its Peel task, the members of all other replicas got `OUTCOME_FAILED`.

**Cause.** Each lane bound its own input, and each Shuffle task needed every lane. Nothing could record that a lane was left out, so leaving it out would have broken I4.

**Fix.** Hop 1 binds later. A Peel task's output stays within the operator, so each Shuffle task binds the digests of the lanes that it received, and a lost lane is an empty part.
A first version bound only the elements of its own partition. A refusal would then have told hop 2 which partitions held the onions of a changed lane.
A lane that was only suspected, and is missing from some partition, answers `OUTCOME_FAILED` to its own members. A round now has P bindings at hop 1, and not one for each lane.

That version also let a repeated Shuffle task choose its lanes again, so a false suspicion made its binding fail. The binding now lists the omitted lanes, and a refusal returns it.
The task then drops those lanes, and waits up to 3 s for the others (`TestRepeatedShuffleMixesTheBoundLanes`).

**What cannot be fixed without replicating the lanes.** If one node holds a lane and has released a shuffle of it, its loss takes the only copy of that permutation's input.
No other node can route the replies, and the round fails. Members read again in their next slot. Dedicated workers at hop 1 avoid this.

**Test.** `TestLostLaneIsLeftOutOfItsRound` in `internal/role/entry`, and the last check of `TestReadRoundIsBoundAndRepeatable` in `internal/role/mix`.
