// Package version identifies the running build.
package version

import (
	"cmp"
	"fmt"
	"runtime/debug"
	"strings"
)

// release is set by the linker in a release archive.
var release string

// Get returns the release's name or else the module's version, and the commit if the Go toolchain recorded it.
func Get() string {
	build, found := debug.ReadBuildInfo()
	if !found {
		return release
	}
	return formatVersion(cmp.Or(release, build.Main.Version), build.Settings)
}

func formatVersion(name string, settings []debug.BuildSetting) string {
	for _, setting := range settings {
		if commit := fmt.Sprintf("%.12s", setting.Value); setting.Key == "vcs.revision" && !strings.Contains(name, commit) {
			return fmt.Sprintf("%s (commit %s)", name, commit)
		}
	}
	return name
}
