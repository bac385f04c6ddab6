//go:build !windows

package membercli

import "os"

// restrictDirectory denies other users access to path and its content.
func restrictDirectory(path string) error { return os.Chmod(path, 0o700) }
