package client

import "hushmarket.example/hush/client/internal/store"

// CheckPassphrase returns [ErrWrongPassphrase] unless options opens its profile, which may be open.
func CheckPassphrase(options Options) error {
	return store.CheckPassphrase(options.Directory, options.Passphrase)
}

// EraseProfile deletes the keys and the history in profileDirectory, or returns [ErrLocked] if they are in use. The network is not told.
func EraseProfile(profileDirectory string) error { return store.Erase(profileDirectory) }
