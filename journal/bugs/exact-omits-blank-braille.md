# `--exact` did not mark U+2800

**Found by** a model that wrote none of the code, testing the clients.

**Symptom.** The blank Braille pattern was invisible in evidence, although the page marks it.

**Cause.** Unicode classes it as a symbol.

**Fix.** `EscapeExactly` marks it.

**Cost.** None.

**Test.** The check of `EscapeExactly` in `internal/app/safetext/render_test.go`.
