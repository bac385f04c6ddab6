# `report --export` replaced a saved proof

**Found by** a model that wrote none of the code, reading the commands.

**Symptom.** An export to the file of the same message's proof erased that proof's acknowledgements and signed answer.

**Cause.** [The check of an existing file](export-replaces-any-file.md) compared only the message.

**Fix.** An export replaces only an export.

**Cost.** None.

**Test.** `cmd/hush/testdata/end_to_end.txtar`.
