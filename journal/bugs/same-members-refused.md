# Full rounds refused the same members every time

**Found by** a model that wrote none of the code, reading the entry.

**Symptom.** In a test of 40 sessions' timing and a quota of 39, one member was refused in all of the last 200 rounds.

**Cause.** A shard admits submissions in their order of arrival, and each session kept one random position in the spread of send times. The slot allowance normally keeps rounds below the quota, but not on a shard with more than its share, or at `round_capacity`.

**Fix.** A session that is refused for lack of capacity sends before the whole spread until its next receipt, in a random order among such sessions. The entry already knows of the refusal, which is the same for real slots and cover (I10).

Drawing a new position was rejected on paper: the admitted members keep theirs, so the position that is needed to get in rises without end.

**Cost.** That submission leaves up to 0.41 rounds earlier. Clients of earlier releases keep their positions.

**Test.** `TestFullRoundsAdmitEveryMember` in `internal/client/session`, which failed before the fix.
