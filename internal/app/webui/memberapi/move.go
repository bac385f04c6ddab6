package memberapi

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"

	"hushmarket.example/hush/client"
	"hushmarket.example/hush/internal/app/webui/apicall"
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
// A body that names the phase which its tab shows is refused in any other, since another tab may have restored the profile.
func (a *API) eraseProfile(_ context.Context, body io.Reader) (any, error) {
	var shown struct {
		Phase string `json:"phase"`
	}
	if err := apicall.ReadArguments(body, func(encoded []byte) error { return json.Unmarshal(encoded, &shown) }); err != nil {
		return nil, err
	}
	a.openMutex.Lock()
	defer a.openMutex.Unlock()
	if phase := a.getPhase(); shown.Phase != "" && shown.Phase != phase {
		return nil, fmt.Errorf("%w: the profile's phase is %s, and the page shows %s", client.ErrNotAllowed, phase, shown.Phase)
	}
	a.isErasing.Store(true)
	defer a.isErasing.Store(false)
	if member := a.member.Swap(nil); member != nil {
		_ = member.Close() // It can fail only to save what is about to be deleted.
	}
	return nil, client.EraseProfile(a.home)
}
