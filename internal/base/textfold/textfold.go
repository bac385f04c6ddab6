// Package textfold normalizes text for searches, and for comparing names.
package textfold

import (
	"cmp"
	"strings"
	"unicode"

	"golang.org/x/text/cases"
	"golang.org/x/text/unicode/norm"
)

// accents holds the marks that writers often omit: the generic diacritics, and the vowel points of Hebrew and Arabic.
// Other marks, such as the vowel signs of Devanagari and Thai or the voicing marks of kana, make another word.
var accents = &unicode.RangeTable{R16: []unicode.Range16{
	{Lo: 0x0300, Hi: 0x036F, Stride: 1}, {Lo: 0x0591, Hi: 0x05C7, Stride: 1}, {Lo: 0x064B, Hi: 0x065F, Stride: 1},
	{Lo: 0x0670, Hi: 0x0670, Stride: 1}, {Lo: 0x1AB0, Hi: 0x1AFF, Stride: 1}, {Lo: 0x1DC0, Hi: 0x1DFF, Stride: 1},
	{Lo: 0xFE20, Hi: 0xFE2F, Stride: 1},
}}

// baseLetters maps the letters whose accent Unicode does not decompose. The member's page has the same table.
var baseLetters = map[rune]rune{'đ': 'd', 'ħ': 'h', 'ı': 'i', 'ł': 'l', 'ø': 'o', 'ŧ': 't'}

func isInvisible(r rune) bool {
	return r > unicode.MaxASCII && unicode.In(r, unicode.Cf, unicode.Variation_Selector)
}

// HasVisibleCharacter reports whether text has a glyph that can stand alone.
func HasVisibleCharacter(text string) bool {
	const blankBraillePattern = '\u2800'
	return strings.ContainsFunc(text, func(r rune) bool {
		return r != blankBraillePattern && !unicode.In(r, unicode.Z, unicode.Cc, unicode.Cf, unicode.M, unicode.Other_Default_Ignorable_Code_Point)
	})
}

// Fold removes letter case, accents and invisible formatting characters.
func Fold(text string) string {
	var previous rune
	unaccented := strings.Map(func(r rune) rune {
		isShortI := r == '\u0306' && (previous == 'и' || previous == 'И') // Й is a letter of its own.
		previous = r
		if isInvisible(r) || r > unicode.MaxASCII && !isShortI && unicode.Is(accents, r) && unicode.Is(unicode.Mn, r) {
			return -1
		}
		return r
	}, norm.NFD.String(text))
	return norm.NFC.String(strings.Map(func(r rune) rune {
		if r <= unicode.MaxASCII {
			return r
		}
		return cmp.Or(baseLetters[r], r)
	}, cases.Fold().String(unaccented)))
}

// FoldIdentifier is Fold without white space, which displaying or pasting adds to an ID or a fingerprint.
func FoldIdentifier(text string) string {
	return strings.Join(strings.Fields(Fold(text)), "")
}

// IsSameName reports whether two names differ only in letter case, normal form, invisible characters and the
// amount of white space. Accents count: a name must select only someone who has it.
func IsSameName(name, other string) bool { return foldName(name) == foldName(other) }

// dottedLetters makes the Turkish case pairs, I and ı and İ and i, equal. Case folding knows no language.
var dottedLetters = strings.NewReplacer("ı", "i", "i\u0307", "i")

func foldName(name string) string {
	visible := strings.Map(func(r rune) rune {
		if isInvisible(r) {
			return -1
		}
		return r
	}, norm.NFD.String(name))
	return strings.Join(strings.Fields(dottedLetters.Replace(norm.NFD.String(cases.Fold().String(visible)))), " ")
}
