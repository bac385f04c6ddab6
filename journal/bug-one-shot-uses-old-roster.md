# One-shot group commands refused for an outdated roster

**Found by** a model that wrote none of the code, testing clients on real processes.

**Symptom.** A member who was promoted while offline got "you are not an admin", and one who was removed could not ask to join again.

**Cause.** The commands checked the stored roster before they went online.

**Fix.** After a refusal, a one-shot command reads what has arrived, and tries once more.

**Cost.** A correct refusal takes a connection. Without a network it takes 10 s, or `--timeout` with `--wait`.

**Test.** `cmd/hush/testdata/groups.txtar`.
