// Package version identifies the running build.
package version

import "runtime/debug"

// release is set by the linker in a release archive.
var release string

// Get returns the release's name, or else the module version that the Go toolchain recorded.
func Get() string {
	if build, found := debug.ReadBuildInfo(); found && release == "" {
		return build.Main.Version
	}
	return release
}
