package safetext

import "testing"

func TestEscape(t *testing.T) {
	for input, expected := range map[string]string{
		"reunión 👩\u200d🔧":  "reunión 👩\u200d🔧",
		"\x1b[2Ja\nb\u009b": "<U+001B>[2Ja<U+000A>b<U+009B>",
		"a\u202eb\xff":      "a<U+202E>b<0xFF>",
	} {
		if actual := Escape(input); actual != expected {
			t.Errorf("Escape(%q) = %q, expected %q", input, actual, expected)
		}
	}
	if actual, expected := EscapeLines("a\r\nb\rc", "> "), "a\n> b<U+000D>c"; actual != expected {
		t.Errorf("EscapeLines returned %q, expected %q", actual, expected)
	}
}
