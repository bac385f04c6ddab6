package version

import (
	"runtime/debug"
	"testing"
)

func TestVersionNamesItsCommitOnce(t *testing.T) {
	const pseudoVersion = "v0.0.0-20270110000000-0123456789ab"
	settings := []debug.BuildSetting{{Key: "vcs", Value: "git"}, {Key: "vcs.revision", Value: "0123456789abcdef"}}
	for name, expected := range map[string]string{"v0.1.0": "v0.1.0 (commit 0123456789ab)", pseudoVersion: pseudoVersion} {
		if actual := formatVersion(name, settings); actual != expected {
			t.Errorf("formatVersion(%q) is %q, expected %q", name, actual, expected)
		}
	}
}
