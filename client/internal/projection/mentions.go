package projection

import (
	"strings"
	"unicode"
	"unicode/utf8"

	"hushmarket.example/hush/internal/base/textfold"
)

// A mention is part of the franked text, and has no field of its own. So a report shows it, and an edit can add or remove it.

// IsMentioned reports whether text has a word that starts with "@", followed by name or by its first word. It ignores case and accents.
func IsMentioned(text, name string) bool {
	if !strings.ContainsAny(text, "@＠") {
		return false
	}
	words := strings.Fields(textfold.Fold(name))
	if len(words) == 0 {
		return false
	}
	text, mention := textfold.Fold(strings.ReplaceAll(text, "＠", "@")), "@"+words[0]
	for start := 0; ; start++ {
		offset := strings.Index(text[start:], mention)
		if offset < 0 {
			return false
		}
		start += offset
		previous, _ := utf8.DecodeLastRuneInString(text[:start])
		next, _ := utf8.DecodeRuneInString(text[start+len(mention):])
		if !continuesWord(previous) && !continuesWord(next) {
			return true
		}
	}
}

// continuesWord is false for the scripts that put no space between words.
func continuesWord(character rune) bool {
	return (unicode.IsLetter(character) || unicode.IsDigit(character)) &&
		!unicode.In(character, unicode.Han, unicode.Hiragana, unicode.Katakana, unicode.Thai)
}
