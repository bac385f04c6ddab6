package emoji_test

import (
	"testing"
	"unicode"
	"unicode/utf8"

	"hushmarket.example/hush/client/internal/emoji"
)

var validTexts = []string{"👍", "👍🏽", "❤", "❤️", "✊", "🇲🇽", "1️⃣", "🏳️‍🌈", "👩🏽‍❤️‍💋‍👨🏿", "🏴󠁧󠁢󠁳󠁣󠁴󠁿", "🫡", "⭐", "‼️"}

func TestOnlyOneEmojiIsValid(t *testing.T) {
	for _, text := range validTexts {
		if !emoji.IsValid(text) {
			t.Errorf("IsValid(%+q) is false, expected true", text)
		}
	}
	for _, text := range []string{"", "+1", ":thumbsup:", "1", "👍👍", "👍 ", "👍\n", "🇲", "🇲🇽🇲🇽", "👍\u200d", "\u202e👍", "\xf0\x9f"} {
		if emoji.IsValid(text) {
			t.Errorf("IsValid(%+q) is true, expected false", text)
		}
	}
}

func FuzzIsValid(f *testing.F) {
	for _, text := range validTexts {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		if !emoji.IsValid(text) {
			return
		}
		if !utf8.ValidString(text) || !emoji.IsValid(emoji.Fold(text)) {
			t.Fatalf("%+q is valid, but it is not UTF-8, or its folded form is invalid", text)
		}
		for _, character := range text {
			if unicode.IsControl(character) || unicode.IsSpace(character) || unicode.Is(unicode.Bidi_Control, character) {
				t.Fatalf("%+q is valid, and has the character %U", text, character)
			}
		}
	})
}
