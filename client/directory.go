package client

import (
	"context"
	"errors"
	"fmt"

	"hushmarket.example/hush/client/internal/store"
	"hushmarket.example/hush/internal/client/session"
)

// HasProfile reports whether Join or Restore has created a profile in profileDirectory. It needs no passphrase.
func HasProfile(profileDirectory string) bool { return store.Exists(profileDirectory) }

// ChangePassphrase makes newPassphrase the passphrase of the profile that options names, which may be
// open. Backups and earlier copies of the directory keep their passphrases.
func ChangePassphrase(options Options, newPassphrase string) error {
	if newPassphrase == "" {
		return fmt.Errorf("%w: the new passphrase is empty", ErrInvalidArgument)
	}
	return store.ChangePassphrase(options.Directory, options.Passphrase, newPassphrase)
}

// openClient opens the store, and calls initialize to create or load the profile. If that fails, a new store
// is deleted, unless a context ended: the network may then have certified the member key that it holds.
func openClient(options Options, mode store.Mode, initialize func(*Client, *session.Shared) error) (*Client, error) {
	if options.Directory == "" {
		return newClient(options, store.NewMemory(), initialize)
	}
	file, err := store.Open(options.Directory, options.Passphrase, mode)
	if err != nil {
		return nil, fmt.Errorf("open %s: %w", options.Directory, err)
	}
	c, err := newClient(options, file, func(c *Client, shared *session.Shared) error {
		c.file, c.directory = file, options.Directory
		switch err := initialize(c, shared); {
		case err == nil && mode == store.OpenExisting:
			return c.env.DB.Run(func() error { return c.recovery.OpenFiles(store.GetFileID(options.Directory), false) })
		case err == nil:
			return errors.Join(c.env.DB.Run(func() error { return c.recovery.OpenFiles(store.GetFileID(options.Directory), true) }), file.Finish())
		case errors.Is(err, errProfileExists): // A crash may have preceded Finish.
			return errors.Join(err, file.Finish())
		default:
			if !errors.Is(err, context.Canceled) && !errors.Is(err, context.DeadlineExceeded) && !errors.Is(err, errInviteRedeemed) {
				file.Discard()
			}
			if errors.Is(err, session.ErrJoinRefused) && file.HasArchives() {
				return fmt.Errorf("%w; %w", err, ErrUnfinishedJoin)
			}
			return err
		}
	})
	if err == nil {
		c.removeContinuedMove()
	}
	return c, err
}
