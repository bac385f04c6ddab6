package safetext

import (
	"slices"
	"strings"
	"testing"
	"unicode"
	"unicode/utf8"
)

func reverseWithSeparator(text, separator string) string {
	characters := strings.Split(text, "")
	slices.Reverse(characters)
	return separator + strings.Join(characters, separator)
}

func TestRenderLines(t *testing.T) {
	const threat, arabic = "I will burn flat 12 tonight.", "نلتقي في Hush الساعة 7:30، حسنًا؟"
	for input, expected := range map[string]string{
		"\u200F.\u200Ft\u200Fh\u200Fg\u200Fi\u200Fn\u200Fo\u200Ft": "tonight.",
		reverseWithSeparator("I will burn your flat", "\u200F"):    "I will burn your flat",
		reverseWithSeparator("burn it", "\u061C") + " ب":           "burn it ب",
		"\u200F\n" + reverseWithSeparator("second line", "\u200F"): "\n> second line",
		"\u200Fb\x1b\u200Fa":            "a<U+001B>b",
		threat:                          threat,
		arabic:                          arabic,
		"\u200F" + arabic:               arabic,
		"Say \u200Fمرحبا\u200E 3 times": "Say مرحبا 3 times",
		"\u2764\uFE0F 👩\u200D🔧":         "\u2764\uFE0F 👩\u200D🔧",
		"a\u202Eb\u200F\xff":            "a<U+202E>b<U+200F><0xFF>",
	} {
		if actual := RenderLines(input, "> "); actual != expected {
			t.Errorf("RenderLines(%+q) = %+q, expected %+q", input, actual, expected)
		}
	}
	if actual, expected := EscapeExactly("a\u2800\u200B\t\r\nb", "> "), "a<U+2800><U+200B><U+0009><U+000D>\n> b"; actual != expected {
		t.Errorf("EscapeExactly returned %q, expected %q", actual, expected)
	}
}

func FuzzRenderLines(f *testing.F) {
	f.Add("\u200Fa(\u200Fb\x1b\u2029 ب\xe2\x80\u200F\xae\n")
	f.Fuzz(func(t *testing.T, text string) {
		rendered := strings.ReplaceAll(RenderLines(text, "> "), "\n> ", "")
		if !utf8.ValidString(rendered) || strings.ContainsFunc(rendered, func(r rune) bool { return unicode.In(r, unicode.Cc, unicode.Bidi_Control, unicode.Zl, unicode.Zp) }) {
			t.Errorf("RenderLines(%+q) = %+q, which is not safe for a terminal", text, rendered)
		}
	})
}
