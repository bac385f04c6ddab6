# Padding hid a threat from the moderator

**Found by** a model that wrote none of the code.

**Cause.** The console kept all white space. Line breaks were only one form: Hangul fillers, blank Braille cells and lines with one dot did the same. A row clipped its right side, which is the start of a right-to-left text.

**Fix.** A run of 40 characters without a glyph becomes a mark, a text of over 12 lines is shown with `↵`, and a long text states its length. The commands do the same. Each isolate in a row is cut at its own end.

**Cost.** Visible filler can still push a threat below the screen, but the screen is then full of text under a line that states its length.

**Test.** `browsertest.TestPaddingHidesNoPartOfAReportedText`, `safetext.TestCompactRemovesPadding`.
