// Package safetext makes untrusted text safe to print on a terminal.
package safetext

import (
	"fmt"
	"strings"
	"unicode"
	"unicode/utf8"
)

// blankBraillePattern is a symbol by its category, and shows nothing.
const blankBraillePattern = '\u2800'

// Escape returns text on one line. Invalid bytes, control characters and bidirectional controls,
// which could drive a terminal or reorder what it shows, appear as <0xFF> or <U+202E>.
func Escape(text string) string {
	var escaped strings.Builder
	for len(text) > 0 {
		character, size := utf8.DecodeRuneInString(text)
		switch {
		case character == utf8.RuneError && size == 1:
			fmt.Fprintf(&escaped, "<0x%02X>", text[0])
		case unicode.In(character, unicode.Cc, unicode.Bidi_Control, unicode.Zl, unicode.Zp):
			fmt.Fprintf(&escaped, "<%U>", character)
		default:
			escaped.WriteRune(character)
		}
		text = text[size:]
	}
	return escaped.String()
}

// EscapeLines is Escape for text of several lines. It starts each line after the first with indent,
// so that the text cannot imitate the output around it.
func EscapeLines(text, indent string) string { return mapLines(text, indent, Escape) }

// EscapeExactly is EscapeLines that also marks every other character without a glyph, except a space and a line feed.
func EscapeExactly(text, indent string) string {
	var marked strings.Builder
	for index, line := range strings.Split(text, "\n") {
		if index > 0 {
			marked.WriteString("\n" + indent)
		}
		for _, character := range Escape(line) {
			if character == blankBraillePattern ||
				character != ' ' && unicode.In(character, unicode.Cf, unicode.Zs, unicode.Variation_Selector, unicode.Other_Default_Ignorable_Code_Point) {
				fmt.Fprintf(&marked, "<%U>", character)
			} else {
				marked.WriteRune(character)
			}
		}
	}
	return marked.String()
}

func mapLines(text, indent string, convertLine func(string) string) string {
	lines := strings.Split(text, "\n")
	for index, line := range lines {
		lines[index] = convertLine(strings.ReplaceAll(strings.TrimSuffix(line, "\r"), "\t", "    "))
	}
	return strings.Join(lines, "\n"+indent)
}
