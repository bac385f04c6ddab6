//go:build !linux

package gctune

// AdviseHugePages does nothing on this system.
func AdviseHugePages() {}
