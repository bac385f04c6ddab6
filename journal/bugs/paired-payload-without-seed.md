# A fuzz target failed by chance on a paired payload without a seed

**Found by** CI, in one run of `client.FuzzPayload`.

**Symptom.** The target panicked in `payloads.BuildPair`, in its sender's outbox. CI refused the submission, and its output lacked the input.

**Cause.** `CommitPayload` copied the seed of an unpaired payload, and converted that of a paired one to an array. The target's dishonest sender queues any payload.
No real input reached the conversion: `VerifyContent` and `IsOwnSeed` check the seed's size first. A reading of the client's other conversions of a peer's bytes to an array found a check of the length before each.

**Fix.** Both forms copy the seed, so the target now delivers such a payload to its victim. `scripts/run-fuzzers` prints a failing input.

**Cost.** None.

**Test.** Two seeds of `client.FuzzPayload`.
