package workload

import (
	"fmt"
	"math/rand/v2"
	"strconv"
	"unicode/utf8"
)

// textPrefixSize is the size of the hexadecimal message number that starts every text.
const textPrefixSize = 10

// textAlphabet includes characters that would expose trimming, normalization or a split code point.
var textAlphabet = []rune("abcdefghijklmnopqrstuvwxyzABC   \t\r\n\"<&ñe\u0301✊")

// BuildText returns the text of a message: exactly size bytes of valid UTF-8.
func (w *Workload) BuildText(number uint64, size int) string {
	random := rand.New(rand.NewPCG(w.Seed, number))
	text := fmt.Appendf(make([]byte, 0, size), "%0*x", textPrefixSize, number)
	for len(text) < size {
		if character := textAlphabet[random.IntN(len(textAlphabet))]; len(text)+utf8.RuneLen(character) <= size {
			text = utf8.AppendRune(text, character)
		}
	}
	return string(text)
}

// ParseMessageNumber returns the number that BuildText put in text, or 0.
func ParseMessageNumber(text string) uint64 {
	number, err := strconv.ParseUint(text[:min(len(text), textPrefixSize)], 16, 64)
	if err != nil {
		return 0
	}
	return number
}
