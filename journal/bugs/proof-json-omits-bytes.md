# `check-proof --json` altered a text that is not UTF-8

**Found by** a model that wrote none of the code, testing the clients.

**Symptom.** It showed U+FFFD beside `is_chain_valid`, and no `text_base64`.

**Cause.** It printed the library's summary directly.

**Fix.** It adds `text_base64`, as the other commands do.

**Cost.** None.

**Test.** `cmd/hush/testdata/end_to_end.txtar`.
