package safetext

import (
	"fmt"
	"regexp"
	"strings"
	"unicode/utf8"
)

// maxLineCount and blankRunPattern have the limits of renderEncodedText in the pages' text.js.
const maxLineCount = 12

var (
	blankRunPattern = regexp.MustCompile(
		`[\p{Cc}\p{Cf}\p{Z}\x{034F}\x{115F}\x{1160}\x{17B4}\x{17B5}\x{180B}-\x{180F}\x{2800}\x{3164}\x{FE00}-\x{FE0F}\x{FFA0}\x{E0000}-\x{E0FFF}]{40,}`)
	lineBreaksPattern = regexp.MustCompile(`(\r?\n)+`)
)

// Compact replaces the padding that could push a part of a reported text off a moderator's screen.
func Compact(text string) string {
	isFlattened := strings.Count(text, "\n") >= maxLineCount
	text = blankRunPattern.ReplaceAllStringFunc(text, func(run string) string {
		return fmt.Sprintf(" <%d blank characters> ", utf8.RuneCountInString(run))
	})
	if isFlattened {
		return lineBreaksPattern.ReplaceAllStringFunc(text, func(run string) string {
			return strings.Repeat("↵", strings.Count(run, "\n")) + " "
		})
	}
	return text
}
