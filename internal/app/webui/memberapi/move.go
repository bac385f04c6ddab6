package memberapi

import (
	"context"
	"errors"
	"io"

	"hushmarket.example/hush/client"
)

// RunMember calls run with each client that the page opens. It returns when ctx ends before one is open, or when run returns
// while its client is still the open one. It closes that client.
func (a *API) RunMember(ctx context.Context, run func(context.Context, *client.Client) error) error {
	for {
		member := a.WaitMember(ctx)
		if member == nil {
			return nil
		}
		err := run(ctx, member)
		if a.waitForOpening() == member {
			return errors.Join(err, member.Close())
		}
	}
}

// waitForOpening returns the open client, or nil, once a move or an erasure has ended.
func (a *API) waitForOpening() *client.Client {
	a.openMutex.Lock()
	defer a.openMutex.Unlock()
	return a.member.Load()
}

// moveProfile replaces the profile with a backup. After a failure that has stopped the client, it opens the profile again.
func (a *API) moveProfile(_ context.Context, given credentials) (any, error) {
	a.openMutex.Lock()
	defer a.openMutex.Unlock()
	member, err := a.getUnlockedMember()
	if err != nil {
		return nil, err
	}
	if err = member.MoveProfile(given.Passphrase); !member.IsStopped() {
		return nil, err
	}
	if err != nil {
		if reopened, openErr := client.Open(client.Options{Directory: a.home, Passphrase: given.Passphrase}); openErr == nil {
			a.setMember(reopened)
			return nil, err
		}
	}
	a.member.Store(nil)
	return nil, err
}

func (a *API) readMovedBackup(context.Context, io.Reader) (any, error) {
	return client.ReadMovedBackup(a.home)
}

// eraseProfile needs no passphrase: it is for a member who has forgotten it, or has finished a move.
func (a *API) eraseProfile(context.Context, io.Reader) (any, error) {
	a.openMutex.Lock()
	defer a.openMutex.Unlock()
	a.isErasing.Store(true)
	defer a.isErasing.Store(false)
	if member := a.member.Swap(nil); member != nil {
		_ = member.Close() // It can fail only to save what is about to be deleted.
	}
	return nil, client.EraseProfile(a.home)
}
