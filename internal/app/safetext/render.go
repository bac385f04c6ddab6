package safetext

import (
	"slices"
	"strings"
	"unicode"

	"golang.org/x/text/unicode/bidi"
)

// directionMarks are invisible, and ordinary in right-to-left text. Unlike overrides and isolates,
// they affect only their neighbors.
const directionMarks = "\u200E\u200F\u061C"

// RenderLines is EscapeLines for a message, which must read as it does in the member's page.
//
// Most terminals ignore text direction. So where right-to-left marks or punctuation reorder
// left-to-right letters in the page, this prints the page's order. Right-to-left words are left to the terminal.
func RenderLines(text, indent string) string {
	isRightToLeftText := findIndex(text, isRightToLeft) < findIndex(text, func(r rune) bool { return getClass(r) == bidi.L })
	return mapLines(text, indent, func(line string) string {
		if !isRightToLeftText && !strings.ContainsFunc(line, isRightToLeftLetter) {
			return Escape(line)
		}
		var rendered strings.Builder
		for len(line) > 0 {
			end := findIndex(line, isRightToLeftLetter)
			if segment := line[:end]; isRightToLeftText {
				rendered.WriteString(reorderSegment(segment))
			} else {
				rendered.WriteString(escapeWithoutMarks(segment))
			}
			line = line[end:]
			end = findIndex(line, func(r rune) bool { return !isRightToLeftLetter(r) })
			rendered.WriteString(line[:end])
			line = line[end:]
		}
		return rendered.String()
	})
}

// reorderSegment escapes part of a right-to-left paragraph that has no right-to-left letter. If that
// part has several left-to-right runs of letters, the result is in visual order.
func reorderSegment(segment string) string {
	body := strings.Trim(segment, " ")
	var units []string // The output for each of characters.
	var characters []rune
	for _, encoded := range strings.Split(body, "") {
		unit, character := Escape(encoded), []rune(encoded)[0]
		if strings.ContainsRune(directionMarks, character) {
			unit = ""
		} else if unit != encoded {
			character = '\uFFFC' // The page isolates the label of an escaped character, which makes it neutral.
		}
		units, characters = append(units, unit), append(characters, character)
	}
	var paragraph bidi.Paragraph
	_, _ = paragraph.SetString(string(characters), bidi.DefaultDirection(bidi.RightToLeft)) // It never fails.
	order, err := paragraph.Order()
	if err != nil {
		return Escape(segment)
	}
	var visual []string
	letterRunCount := 0
	for index := order.NumRuns() - 1; index >= 0; index-- {
		run := order.Run(index)
		first, last := run.Pos()
		if run.Direction() == bidi.LeftToRight {
			if visual = append(visual, units[first:last+1]...); strings.ContainsFunc(run.String(), unicode.IsLetter) {
				letterRunCount++
			}
			continue
		}
		for _, unit := range slices.Backward(units[first : last+1]) {
			if len([]rune(unit)) == 1 {
				unit = bidi.ReverseString(unit) // It mirrors a bracket.
			}
			visual = append(visual, unit)
		}
	}
	if letterRunCount < 2 {
		visual = units
	}
	before, after, _ := strings.Cut(segment, body)
	return before + strings.Join(visual, "") + after
}

func escapeWithoutMarks(text string) string {
	var kept strings.Builder
	for part := range strings.FieldsFuncSeq(text, func(r rune) bool { return strings.ContainsRune(directionMarks, r) }) {
		kept.WriteString(Escape(part))
	}
	return kept.String()
}

// findIndex returns the index of the first matching character, or len(text).
func findIndex(text string, isMatch func(rune) bool) int {
	if index := strings.IndexFunc(text, isMatch); index >= 0 {
		return index
	}
	return len(text)
}

func getClass(character rune) bidi.Class {
	properties, _ := bidi.LookupRune(character)
	return properties.Class()
}

func isRightToLeft(character rune) bool {
	return getClass(character) == bidi.R || getClass(character) == bidi.AL
}

func isRightToLeftLetter(character rune) bool {
	return unicode.IsLetter(character) && isRightToLeft(character)
}
