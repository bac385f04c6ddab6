package textfold

import (
	"strings"
	"testing"

	"pgregory.net/rapid"
)

func expectPhrase(t interface{ Fatalf(string, ...any) }, text string) {
	if actual, expected := FoldPhrase(text), strings.Join(strings.Fields(Fold(text)), " "); actual != expected {
		t.Fatalf("FoldPhrase(%q) is %q, expected %q", text, actual, expected)
	}
}

func TestPhraseIsFoldWithSingleSpaces(t *testing.T) {
	for r := range rune(latinEnd + 0x200) {
		expectPhrase(t, "A"+string(r)+string(r)+" "+string(r))
	}
	pieces := rapid.OneOf(
		rapid.SampledFrom([]string{" ", "\n", "\u00a0", "\u00ad", "\u0301", "\u0306", "\u200b", "И", "İ", "ß", "😀", "\xff", "\xc3"}),
		rapid.Map(rapid.Int32Range(0, latinEnd), func(r rune) string { return string(r) }))
	rapid.Check(t, func(t *rapid.T) { expectPhrase(t, strings.Join(rapid.SliceOfN(pieces, 0, 12).Draw(t, "pieces"), "")) })
}
