# `report --export` and `--proof` replaced any file

**Found by** a model that wrote none of the code, reading it after the same bug in `profile backup`.

**Symptom.** The command overwrote the named file, even the profile's key or another message's evidence, and printed "Written."

**Cause.** It renamed its output over the path without looking at it.

**Fix.** It shares the backup's check, and replaces only an empty file or an export or proof of the same message.

**Cost.** A script that reuses one name for several messages must delete the file first.

**Test.** `cmd/hush/testdata/end_to_end.txtar`.
