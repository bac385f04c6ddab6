// Package textfold normalizes text for searching.
package textfold

import (
	"strings"
	"unicode"

	"golang.org/x/text/unicode/norm"
)

// Fold removes letter case, accents and invisible formatting characters.
func Fold(text string) string {
	return strings.Map(func(r rune) rune {
		if r > unicode.MaxASCII && unicode.In(r, unicode.Mn, unicode.Cf) {
			return -1
		}
		return unicode.ToLower(r)
	}, norm.NFD.String(text))
}

// FoldPhrase is Fold with exactly one space between words.
func FoldPhrase(text string) string {
	return strings.Join(strings.Fields(Fold(text)), " ")
}

// FoldIdentifier is Fold without white space, which displaying or pasting adds to an ID or a fingerprint.
func FoldIdentifier(text string) string {
	return strings.Join(strings.Fields(Fold(text)), "")
}
