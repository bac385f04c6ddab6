package client

import "hushmarket.example/hush/client/internal/store"

// CheckPassphrase returns [ErrWrongPassphrase] unless options opens its profile, which may be open.
func CheckPassphrase(options Options) error {
	return store.CheckPassphrase(options.Directory, options.Passphrase)
}

// EraseProfile deletes the keys and the history in profileDirectory, and the backup of a move. It returns [ErrLocked] if
// they are in use. The network is not told.
func EraseProfile(profileDirectory string) error {
	if err := store.Erase(profileDirectory); err != nil {
		return err
	}
	return store.RemoveMovedBackup(profileDirectory)
}
