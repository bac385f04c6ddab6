package safetext

import (
	"strings"
	"testing"
)

func TestCompactRemovesPadding(t *testing.T) {
	for text, expected := range map[string]string{
		"a\n\nb  c":                                    "a\n\nb  c",
		"a" + strings.Repeat("\n", 3000) + "b":         "a <3000 blank characters> b",
		"a" + strings.Repeat("\u3164\u2800", 20) + "b": "a <40 blank characters> b",
		strings.Repeat(".\r\n", 12) + "b":              strings.Repeat(".↵ ", 12) + "b",
		strings.Repeat(".\n\n\n", 4) + "b":             strings.Repeat(".↵↵↵ ", 4) + "b",
	} {
		if actual := Compact(text); actual != expected {
			t.Errorf("Compact(%.20q) is %.60q, expected %q", text, actual, expected)
		}
	}
}
