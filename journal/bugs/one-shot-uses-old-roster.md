# One-shot group commands refused for an outdated roster

**Found by** a model that wrote none of the code, testing clients on real processes.

**Symptom.** A member who was promoted while offline got "you are not an admin", and one who was removed could not ask to join again.
After a longer absence, `group join` printed "Requested" and no admin got a request, and `chat list` could still show the group as active.

**Cause.** The commands checked the stored roster before they went online. A request under the old membership ended with that membership.
A removal took effect with the next index after its last read, so `Sync` could return first.

**Fix.** After a refusal, a one-shot command reads what has arrived, and tries once more. `group join` asks again if it then finds the member removed. The last read applies the removal.

**Cost.** A correct refusal takes a connection. Without a network it takes 10 s, or `--timeout` with `--wait`.

**Test.** `cmd/hush/testdata/groups.txtar`, and `TestRemovalIsShownOnceEveryRecordIsRead` in `client`, which fails without the fix.
