package client

import (
	"hushmarket.example/hush/client/internal/clock"
	"hushmarket.example/hush/internal/client/session"
)

// Options says where a profile is kept and how its client runs.
type Options struct {
	// Directory holds the encrypted profile. If it is empty, the profile exists only in memory.
	Directory string
	// Passphrase encrypts the profile. It is required with Directory.
	Passphrase string
	Trace      *Trace

	// shared, if set, is used in common with other clients of the same network in this process.
	shared *session.Shared
	// timeSources replaces the clocks in tests.
	timeSources clock.Sources
}
