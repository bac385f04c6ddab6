package textfold

import (
	"strings"
	"sync"
	"unicode"
	"unicode/utf8"
)

// latinEnd follows the last Latin letter before the combining marks. Earlier characters fold alike in any context.
const latinEnd = 0x250

// getLatinFolds returns Fold of each character before latinEnd, or "" for white space and invisible characters.
var getLatinFolds = sync.OnceValue(func() *[latinEnd]string {
	var folds [latinEnd]string
	for r := range rune(latinEnd) {
		if !unicode.IsSpace(r) {
			folds[r] = Fold(string(r))
		}
	}
	return &folds
})

// FoldPhrase is Fold with exactly one space between words.
func FoldPhrase(text string) string { return string(AppendPhrase(nil, []byte(text))) }

// AppendPhrase appends FoldPhrase of text to output, which must be empty. A line in the Latin script needs no allocation.
func AppendPhrase(output, text []byte) []byte {
	folds := getLatinFolds()
	for len(text) > 0 {
		wordStart, offset := len(output), 0
		for offset < len(text) && text[offset] != ' ' {
			if character := text[offset]; character < utf8.RuneSelf && folds[character] != "" {
				output, offset = append(output, folds[character][0]), offset+1
			} else if r, size := utf8.DecodeRune(text[offset:]); r < latinEnd && folds[r] != "" {
				output, offset = append(output, folds[r]...), offset+size
			} else { // One call is faster than one for each remaining word of another script.
				return trimSeparator(append(output[:wordStart], strings.Join(strings.Fields(Fold(string(text))), " ")...))
			}
		}
		if text = text[min(offset+1, len(text)):]; offset > 0 {
			output = append(output, ' ')
		}
	}
	return trimSeparator(output)
}

func trimSeparator(output []byte) []byte {
	if count := len(output); count > 0 && output[count-1] == ' ' {
		return output[:count-1]
	}
	return output
}
