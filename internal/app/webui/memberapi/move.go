package memberapi

import (
	"bytes"
	"context"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"hushmarket.example/hush/client"
	"hushmarket.example/hush/internal/base/durable"
)

// movedFileName is the backup that replaces a profile which is moving to another device. Nothing can run from it without a restore.
const movedFileName = "moved.backup"

// RunMember calls run with each client that the page opens. It returns when ctx ends before one is open, or when run returns
// while its client is still the open one. It closes that client.
func (a *API) RunMember(ctx context.Context, run func(context.Context, *client.Client) error) error {
	for {
		member := a.WaitMember(ctx)
		if member == nil {
			return nil
		}
		err := run(ctx, member)
		a.openMutex.Lock() // It waits until a move or an erasure has ended.
		isReplaced := a.member.Load() != member
		a.openMutex.Unlock()
		if !isReplaced {
			return errors.Join(err, member.Close())
		}
	}
}

func (a *API) getMovedPath() string { return filepath.Join(a.home, movedFileName) }

// moveProfile replaces the profile with a backup. That is durable before anything is deleted, so a failure loses nothing.
func (a *API) moveProfile(_ context.Context, given credentials) (any, error) {
	a.openMutex.Lock()
	defer a.openMutex.Unlock()
	member, err := a.getUnlockedMember()
	if err != nil {
		return nil, err
	}
	// A mistyped passphrase would make the only copy unreadable.
	if err := client.CheckPassphrase(client.Options{Directory: a.home, Passphrase: given.Passphrase}); err != nil {
		return nil, err
	}
	var backup bytes.Buffer
	if err := member.WriteMoveBackup(&backup, given.Passphrase); err != nil {
		return nil, err
	}
	if err := durable.WriteFile(a.getMovedPath(), backup.Bytes()); err != nil {
		return nil, err
	}
	return nil, a.closeAndErase()
}

// closeAndErase requires openMutex.
func (a *API) closeAndErase() error {
	a.isErasing.Store(true)
	defer a.isErasing.Store(false)
	if member := a.member.Swap(nil); member != nil {
		_ = member.Close() // It can fail only to save what is about to be deleted.
	}
	return client.EraseProfile(a.home)
}

func (a *API) readMovedBackup(context.Context, io.Reader) (any, error) {
	backup, err := os.ReadFile(a.getMovedPath())
	if errors.Is(err, fs.ErrNotExist) {
		return nil, client.ErrNotFound
	}
	return backup, err
}

func (a *API) removeMovedBackup() error {
	if err := os.Remove(a.getMovedPath()); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

// eraseProfile needs no passphrase: it is for a member who has forgotten it, or has finished a move.
func (a *API) eraseProfile(context.Context, io.Reader) (any, error) {
	a.openMutex.Lock()
	defer a.openMutex.Unlock()
	return nil, errors.Join(a.removeMovedBackup(), a.closeAndErase())
}
