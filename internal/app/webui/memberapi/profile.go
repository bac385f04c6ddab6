package memberapi

import (
	"context"
	"encoding/json"
	"errors"
	"io"
	"os"
	"path/filepath"
	"runtime"
	"time"

	"hushmarket.example/hush/client"
	"hushmarket.example/hush/internal/app/webui/apicall"
	"hushmarket.example/hush/internal/base/durable"
	"hushmarket.example/hush/internal/protocol/invite"
	"hushmarket.example/hush/internal/protocol/joinlink"
)

const (
	networkTimeout = 45 * time.Second
	maxBackupSize  = 4 << 30
	// preferencesFileName carries the version of the file's format.
	preferencesFileName = "page-v1.json"
)

// preferences are needed before the profile is unlocked, so they are not encrypted. The browser
// cannot keep them, because the page's origin changes with its port.
type preferences struct {
	Language string `json:"language"`
	Theme    string `json:"theme"`
	IsMuted  bool   `json:"is_muted"`
	// NeedsBackup is set from a join on a phone until the first backup.
	NeedsBackup bool `json:"needs_backup,omitzero"`
	// LockSeconds is client.Status.LockSeconds. The file holds only the value of an earlier release, until the profile is next opened.
	LockSeconds uint32 `json:"lock_seconds,omitzero"`
}

type credentials struct {
	Passphrase    string `json:"passphrase"`
	NewPassphrase string `json:"new_passphrase"`
	InviteCode    string `json:"invite_code"`
	Name          string `json:"name"`
}

// WaitMember returns the client once the profile is open, or nil if ctx ends first.
func (a *API) WaitMember(ctx context.Context) *client.Client {
	_ = a.openSignal.WaitUntil(ctx, func() bool { return a.member.Load() != nil })
	return a.member.Load()
}

func (a *API) setMember(member *client.Client) {
	if stored := a.loadPreferences(); stored.LockSeconds != 0 && member.SetLockTimeout(toDuration(stored.LockSeconds)) == nil {
		stored.LockSeconds = 0
		_ = a.storePreferences(stored) // The next opening repeats the migration otherwise.
	}
	a.isScreenLocked(member) // It starts the timeout.
	a.page.screenLock.setLocked(false)
	a.member.Store(member)
	a.openSignal.Broadcast()
}

func (a *API) getPhase() string {
	_, err := a.getUnlockedMember()
	switch {
	case err == nil:
		return "open"
	case errors.Is(err, errScreenLocked):
		return "screen_locked"
	case !a.isErasing.Load() && client.HasProfile(a.home):
		return "locked"
	case client.HasMovedBackup(a.home):
		return "moved"
	}
	return "new"
}

func (a *API) getSession(context.Context, io.Reader) (any, error) {
	current := a.loadPreferences()
	if member := a.member.Load(); member != nil {
		current.LockSeconds = member.GetStatus().LockSeconds
	}
	return map[string]any{"phase": a.getPhase(), "home": a.home, "preferences": current}, nil
}

func (a *API) loadPreferences() (stored preferences) {
	a.preferencesMutex.Lock()
	defer a.preferencesMutex.Unlock()
	if encoded, err := os.ReadFile(filepath.Join(a.home, preferencesFileName)); err == nil {
		_ = json.Unmarshal(encoded, &stored) // A missing or corrupt file means the defaults.
	}
	return stored
}

func (a *API) setPreferences(_ context.Context, updated preferences) (any, error) {
	defer a.page.profileSignal.Broadcast()
	// The language can change without the passphrase, and the lock cannot.
	if member, err := a.getUnlockedMember(); err == nil && updated.LockSeconds != member.GetStatus().LockSeconds {
		if err := member.SetLockTimeout(toDuration(updated.LockSeconds)); err != nil {
			return nil, err
		}
		a.isScreenLocked(member) // It starts the new timeout.
	}
	updated.LockSeconds = a.loadPreferences().LockSeconds
	return nil, a.storePreferences(updated)
}

func (a *API) storePreferences(updated preferences) error {
	encoded, err := json.Marshal(updated)
	if err = errors.Join(err, os.MkdirAll(a.home, 0o700)); err != nil {
		return err
	}
	a.preferencesMutex.Lock()
	defer a.preferencesMutex.Unlock()
	return durable.WriteFile(filepath.Join(a.home, preferencesFileName), encoded)
}

func (a *API) setNeedsBackup(needsBackup bool) error {
	stored := a.loadPreferences()
	if stored.NeedsBackup == needsBackup {
		return nil
	}
	stored.NeedsBackup = needsBackup
	return a.storePreferences(stored)
}

func (a *API) openProfile(passphrase string, open func(client.Options) (*client.Client, error)) error {
	a.openMutex.Lock()
	defer a.openMutex.Unlock()
	if a.member.Load() != nil {
		return apicall.NewError("already_open", errors.New("the profile is already open"))
	}
	member, err := open(client.Options{Directory: a.home, Passphrase: passphrase})
	if err == nil {
		a.setMember(member)
	}
	return err
}

func (a *API) unlockProfile(_ context.Context, given credentials) (any, error) {
	if a.getPhase() != "screen_locked" {
		return nil, a.openProfile(given.Passphrase, client.Open)
	}
	a.openMutex.Lock() // Each check takes as much memory as opening the profile.
	defer a.openMutex.Unlock()
	err := client.CheckPassphrase(client.Options{Directory: a.home, Passphrase: given.Passphrase})
	if err == nil {
		a.page.screenLock.setLocked(false)
	}
	return nil, err
}

func (a *API) changePassphrase(_ context.Context, given credentials) (any, error) {
	return nil, client.ChangePassphrase(client.Options{Directory: a.home, Passphrase: given.Passphrase}, given.NewPassphrase)
}

// joinNetwork returns the group link of a join link, or "". A damaged join link is refused before its invite is used.
func (a *API) joinNetwork(ctx context.Context, given credentials) (any, error) {
	link, err := joinlink.Parse(given.InviteCode)
	if err != nil && !errors.Is(err, joinlink.ErrAbsent) {
		return nil, apicall.NewError("malformed_join_link", err)
	}
	if _, err := invite.ParseCode(given.InviteCode); err != nil {
		return nil, apicall.NewError("malformed_invite", err)
	}
	ctx, cancel := context.WithTimeout(ctx, networkTimeout)
	defer cancel()
	return link.GroupLink, a.openProfile(given.Passphrase, func(options client.Options) (*client.Client, error) {
		// The reminder precedes the profile, so that a reload cannot leave only the latter.
		if !client.HasProfile(a.home) && (link.GroupLink != "" || runtime.GOOS == "js") {
			if err := a.setNeedsBackup(true); err != nil {
				return nil, err
			}
		}
		return client.JoinWithGroup(ctx, options, given.InviteCode, given.Name, link.GroupLink)
	})
}

// restoreProfile reads credentials in JSON, followed by the backup. The backup's passphrase becomes the profile's.
func (a *API) restoreProfile(_ context.Context, body io.Reader) (any, error) {
	body = io.LimitReader(body, maxBackupSize)
	defer func() { _, _ = io.Copy(io.Discard, body) }() // A browser reads no response until its upload ends.
	var given credentials
	backup, err := apicall.ReadLeadingArguments(body, &given)
	if err != nil {
		return nil, err
	}
	return nil, a.openProfile(given.Passphrase, func(options client.Options) (*client.Client, error) {
		member, err := client.Restore(options, backup, given.Passphrase)
		if err == nil {
			_ = a.setNeedsBackup(false) // A failed join may have set it. If it stays, the member only sees a reminder.
		}
		return member, err
	})
}
