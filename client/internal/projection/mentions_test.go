package projection_test

import (
	"testing"

	"hushmarket.example/hush/client/internal/projection"
)

func TestMentionMatchesANameAsMembersTypeIt(t *testing.T) {
	for text, expected := range map[string]bool{
		"@José López, please": true, "(@JOSE)": true, "ask\n@jose\u0301": true, "@josefa and @josé's keys": true, "请问＠José来吗": true,
		"José": false, "@Josefa": false, "me@jose.example": false, "@ José": false, "@López": false, "@": false,
	} {
		if isMentioned := projection.IsMentioned(text, "José López"); isMentioned != expected {
			t.Errorf("IsMentioned(%q) is %t, expected %t", text, isMentioned, expected)
		}
	}
}

func FuzzIsMentioned(f *testing.F) {
	f.Add("hello", "José López")
	f.Add("\xff@", "@a")
	f.Fuzz(func(t *testing.T, text, name string) {
		if projection.IsMentioned(text, name) && !projection.IsMentioned("hello "+text+" bye", name) {
			t.Fatalf("further words around %q end its mention of %q", text, name)
		}
	})
}
