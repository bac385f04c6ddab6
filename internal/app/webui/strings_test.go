package webui_test

import (
	"os"
	"path/filepath"
	"regexp"
	"testing"

	"hushmarket.example/hush/internal/testutil"
)

// The page cannot render a kind without a string. The type checker makes the other languages match English.
func TestPageHasAStringForEveryKindOfTheClient(t *testing.T) {
	constantPattern := regexp.MustCompile(`(?:NoticeKind|HistoryEventKind|FailureCause|GapKind) = "(\w+)"`)
	english := testutil.RequireValue(os.ReadFile("assets/member/strings/en.js"))
	kindCount := 0
	for _, path := range testutil.RequireValue(filepath.Glob("../../../client/internal/schema/*.go")) {
		for _, match := range constantPattern.FindAllStringSubmatch(string(testutil.RequireValue(os.ReadFile(path))), -1) {
			if kindCount++; !regexp.MustCompile(`\b` + match[1] + `:`).Match(english) {
				t.Errorf("en.js has no string for %q of %s", match[1], path)
			}
		}
	}
	if kindCount == 0 {
		t.Error("package schema declares no kind")
	}
}
