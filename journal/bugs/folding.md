# Folding missed case pairs, and removed marks that are no accents

**Found by** a model that wrote none of the code.

**Cause.** `Fold` lowercased instead of folding, knew no letters with a stroke, and removed every nonspacing mark, including Devanagari vowels. `contact block` selected members by that fold.

**Fix.** Searches use Unicode case folding, and remove only generic diacritics and Hebrew and Arabic vowel points. One function, `IsSameName`, compares the names of members, chats and moderators, and keeps accents. A collator at primary strength was rejected: it separates ı from I, and the page needs the same fold for its excerpts.

**Cost.** The page repeats the table of letters.

**Test.** `textfold.TestFoldRemovesOnlyCaseAndAccents`, `TestSameNameKeepsAccentsAndWordBoundaries`.
